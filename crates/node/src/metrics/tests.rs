use axum::http::{HeaderMap, header::AUTHORIZATION};

use super::server::is_authorized;

#[test]
fn only_loopback_clients_need_no_token() {
    let token = Some([0xab; 32]);
    let (valid, wrong) =
        (format!("Bearer {}", "ab".repeat(32)), format!("Bearer {}", "ac".repeat(32)));
    for (client, header, token, expected) in [
        ("127.0.0.1", "", token, true),
        ("::ffff:127.0.0.1", "", None, true),
        ("192.0.2.1", &valid, token, true),
        ("192.0.2.1", &valid, None, false),
        ("192.0.2.1", &wrong, token, false),
        ("192.0.2.1", "Bearer ab", token, false),
        ("192.0.2.1", "", token, false),
    ] {
        let headers = HeaderMap::from_iter([(AUTHORIZATION, header.parse().unwrap())]);
        let actual = is_authorized(client.parse().unwrap(), &headers, token);
        assert_eq!(actual, expected, "{client} with {header:?}");
    }
}
