use super::*;

fn check_call(query: &str, now_ms: u64) -> Result<(), i32> {
    let mut parameters = Parameters::parse(query.as_bytes()).unwrap();
    check_timestamp(&mut parameters, now_ms * 1000).map(drop).map_err(|error| error.code)
}

#[test]
fn timestamp_bounds_are_exact() {
    assert_eq!(check_call("timestamp=10000", 15_000), Ok(()));
    assert_eq!(check_call("timestamp=10000", 15_001), Err(-1021));
    assert_eq!(check_call("timestamp=10000", 9001), Ok(()));
    assert_eq!(check_call("timestamp=10000", 9000), Err(-1021));
    assert_eq!(check_call("timestamp=10000&recvWindow=60000", 70_000), Ok(()));
    assert_eq!(check_call("timestamp=10000&recvWindow=60001", 10_000), Err(-1102));
    assert_eq!(check_call("timestamp=18446744073709551615", 10_000), Err(-1021));
    assert_eq!(check_call("recvWindow=1", 10_000), Err(-1102));
}

#[test]
fn microsecond_timestamp_and_fractional_window_give_an_exact_deadline() {
    const NOW_US: u64 = 1_800_000_000_000_000;
    let get_deadline = |window: &str| {
        let query = format!("timestamp={NOW_US}&recvWindow={window}");
        let mut parameters = Parameters::parse(query.as_bytes()).unwrap();
        check_timestamp(&mut parameters, NOW_US + 500).map_err(|error| error.code)
    };
    assert_eq!(get_deadline("6000.346"), Ok(NOW_US + 6_000_346));
    assert_eq!(get_deadline("0.5"), Ok(NOW_US + 500));
    assert_eq!(get_deadline("0.499"), Err(-1021));
    for window in ["1.2345", "60000.001", "-1", "%2B1", "1e3", ".5", "", "99999999999999999999"] {
        assert_eq!(get_deadline(window), Err(-1102), "{window}");
    }
}

#[test]
fn short_secret_is_refused_without_being_quoted() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("credentials.json");
    let secret = Credentials::load_or_create(&path).unwrap().secret;
    assert_eq!(Credentials::load_or_create(&path).unwrap().secret, secret);
    std::fs::write(&path, r#"{"apiKey": "a", "secret": "hunter2"}"#).unwrap();
    let message = Credentials::load_or_create(&path).err().unwrap().to_string();
    assert!(message.contains("at least 32 bytes") && !message.contains("hunter2"), "{message}");
}

#[test]
fn byte_order_mark_is_ignored() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("credentials.json");
    let secret = Credentials::load_or_create(&path).unwrap().secret;
    std::fs::write(&path, format!("\u{feff}{}", std::fs::read_to_string(&path).unwrap())).unwrap();
    assert_eq!(Credentials::load_or_create(&path).unwrap().secret, secret);
}

#[test]
fn syntax_error_is_located_without_quoting_the_secret() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("credentials.json");
    let secret = Credentials::load_or_create(&path).unwrap().secret;
    std::fs::write(&path, format!("{{\"apiKey\": \"a\",\n\"secret\": {secret:?},\n}}")).unwrap();
    let message = Credentials::load_or_create(&path).err().unwrap().to_string();
    assert!(message.contains("line 3 column 1") && !message.contains(&secret), "{message}");
}
