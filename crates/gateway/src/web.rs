//! The web page's files, embedded in the binary.

use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
    routing::get,
};

/// The page holds a signing key, so it loads nothing from another origin and cannot be framed.
const SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'";

macro_rules! embed_files {
    ($($path:literal => $file_name:literal, $content_type:literal;)*) => {
        &[$(($path, $content_type, include_str!(concat!("../../../web/", $file_name)))),*]
    };
}

const FILES: &[(&str, &str, &str)] = embed_files! {
    "/" => "index.html", "text/html; charset=utf-8";
};

pub fn create_web_router() -> Router {
    FILES.iter().fold(Router::new(), |router, &(path, content_type, content)| {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
