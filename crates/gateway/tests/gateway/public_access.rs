//! Other origins, proxies and probes.

use std::num::NonZeroU32;

use tokio_tungstenite::tungstenite::{self, client::IntoClientRequest};
use ureq::http::{Request, Response};

use crate::harness::{TestGateway, wait_until};

const APP: &str = "https://app.example.com";

fn send_request(
    gateway: &TestGateway,
    method: &str,
    path: &str,
    headers: &[(&str, &str)],
) -> Response<ureq::Body> {
    let request = Request::builder().method(method);
    let request = request.uri(format!("http://{}{path}", gateway.get_address()));
    let request =
        headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    config.build().new_agent().run(request.body(()).unwrap()).unwrap()
}

fn get_header<'a>(response: &'a Response<ureq::Body>, name: &str) -> Option<&'a str> {
    response.headers().get(name).map(|value| value.to_str().unwrap())
}

/// A read of `/v1/genesis` then uses the weight of 20 s.
fn start_limited_gateway(trusted_proxy: &str) -> TestGateway {
    TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = NonZeroU32::MIN;
        settings.max_connections_per_address = 8;
        settings.trusted_proxies = vec![trusted_proxy.parse().unwrap()];
        settings.allowed_origins = vec![APP.to_owned().try_into().unwrap()];
    })
}

fn read_as(gateway: &TestGateway, client: &str) -> Response<ureq::Body> {
    send_request(gateway, "GET", "/v1/genesis", &[("x-forwarded-for", client), ("origin", APP)])
}

#[test]
fn only_an_allowed_origin_may_read_answers() {
    let gateway = TestGateway::start_with(|_, settings| {
        let origin = "HTTPS://App.Example.com:443/".to_owned();
        settings.allowed_origins = vec![origin.try_into().unwrap()];
    });
    let default_gateway = TestGateway::start();
    for (gateway, origin, expected) in [
        (&gateway, APP, Some(APP)),
        (&gateway, "https://app.example.com.example.org", None),
        (&default_gateway, APP, None),
    ] {
        for path in ["/v1/status", "/v1/absent"] {
            let response = send_request(gateway, "GET", path, &[("origin", origin)]);
            assert_eq!(get_header(&response, "access-control-allow-origin"), expected, "{path}");
        }
        let headers = [("origin", origin), ("access-control-request-method", "POST")];
        let preflight = send_request(gateway, "OPTIONS", "/v1/requests", &headers);
        assert_eq!(get_header(&preflight, "access-control-allow-origin"), expected);
        assert_eq!(get_header(&preflight, "access-control-allow-headers"), Some("content-type"));
    }
}

#[test]
fn each_client_of_a_trusted_proxy_has_its_own_rate_limit() {
    let gateway = start_limited_gateway("127.0.0.1");
    assert_eq!(read_as(&gateway, "192.0.2.1").status(), 200);
    let refusal = read_as(&gateway, "192.0.2.2, 192.0.2.1");
    assert_eq!(refusal.status(), 429);
    let delay_s: u32 = get_header(&refusal, "retry-after").unwrap().parse().unwrap();
    assert!((2..=20).contains(&delay_s), "{delay_s}");
    assert_eq!(get_header(&refusal, "access-control-expose-headers"), Some("retry-after"));
    assert_eq!(read_as(&gateway, "192.0.2.2").status(), 200);
}

#[test]
fn another_peer_cannot_choose_its_address() {
    let gateway = start_limited_gateway("127.0.0.2");
    read_as(&gateway, "192.0.2.1");
    assert_eq!(read_as(&gateway, "192.0.2.2").status(), 429);
}

#[test]
fn each_client_of_a_trusted_proxy_has_its_own_connection_limit() {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_connections_per_address = 1;
        settings.trusted_proxies = vec!["127.0.0.0/8".parse().unwrap()];
    });
    let connect_as = |client: &str| {
        let url = format!("ws://{}/v1/stream", gateway.get_address());
        let mut request = url.into_client_request().unwrap();
        request.headers_mut().insert("x-forwarded-for", client.parse().unwrap());
        tungstenite::connect(request).ok()
    };
    let sockets = ["192.0.2.1", "192.0.2.2"].map(|client| connect_as(client).unwrap());
    assert_eq!(read_as(&gateway, "192.0.2.1").status(), 429);
    drop(sockets);
    wait_until("the permit is free", || connect_as("192.0.2.1").is_some());
}

#[test]
fn the_readiness_probe_follows_the_status_and_has_no_rate_limit() {
    let gateway = start_limited_gateway("127.0.0.2");
    read_as(&gateway, "192.0.2.1");
    let has_status = |status| send_request(&gateway, "GET", "/ready", &[]).status() == status;
    assert!(has_status(200));
    gateway.cluster.lock().staleness.is_log_stale = true;
    assert!(has_status(503));
}
