//! The web page's files, embedded in the binary.

use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
    routing::get,
};

/// The page holds a signing key, so it loads nothing from another origin, submits no form and
/// cannot be framed.
const SECURITY_POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! embed_files {
    ($($content_type:literal: $($name:literal),*;)*) => {&[$($(
        (concat!("/", $name), $content_type, include_str!(concat!("../../../web/", $name))),
    )*)*]};
}

/// Each file's path, content type and content.
const FILES: &[(&str, &str, &str)] = embed_files! {
    "text/html; charset=utf-8": "index.html";
    "text/css; charset=utf-8": "style.css";
    "image/svg+xml": "icon.svg";
    "text/javascript; charset=utf-8": "account.js", "api.js", "book.js", "catalog.js", "chart.js",
        "cluster.js", "demo.js", "dom.js", "explorer.js", "fills.js", "funds.js", "health.js",
        "keys.js", "legs.js", "main.js", "market.js", "messages.js", "orders.js", "outcomes.js",
        "placement.js", "polling.js", "proofs.js", "receipts.js", "records.js", "requests.js",
        "rows.js", "stream.js", "ticket.js", "transactions.js", "units.js", "vendor/bexley.js",
        "vendor/lightweight-charts.js";
};

pub fn create_web_router() -> Router {
    FILES.iter().fold(Router::new(), |router, &(path, content_type, content)| {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path.trim_end_matches("index.html"), get(async move || (headers, content)))
    })
}
