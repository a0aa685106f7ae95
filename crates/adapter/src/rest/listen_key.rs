//! `/userDataStream`. These calls need the API key, but no signature.

use axum::{Json, extract::State};
use serde_json::json;

use super::JsonResult;
use crate::{error::ApiResult, extractors::Keyed, parameters::Parameters, state::SharedState};

pub async fn create_key(State(state): State<SharedState>, Keyed(parameters): Keyed) -> JsonResult {
    parameters.finish()?;
    Ok(Json(json!({ "listenKey": state.listen_key.create_key() })))
}

pub async fn renew_key(State(state): State<SharedState>, Keyed(parameters): Keyed) -> JsonResult {
    check_key(&state, parameters)?;
    state.listen_key.create_key();
    Ok(Json(json!({})))
}

pub async fn delete_key(State(state): State<SharedState>, Keyed(parameters): Keyed) -> JsonResult {
    check_key(&state, parameters)?;
    state.listen_key.delete_key();
    Ok(Json(json!({})))
}

fn check_key(state: &SharedState, mut parameters: Parameters) -> ApiResult<()> {
    state.listen_key.check_key(&parameters.require::<String>("listenKey")?)?;
    parameters.finish()
}
