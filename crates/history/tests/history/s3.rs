//! An archive on an in-memory S3 server, which answers as real buckets do. It checks no signature.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::{
    Router,
    body::Bytes,
    extract::{DefaultBodyLimit, Path, Query, State},
    http::{HeaderMap, Method, StatusCode},
    response::{IntoResponse, Response},
    routing::{any, get},
};
use bexley_history::{HistorySettings, MoverOptions, S3Settings};
use tokio::{net::TcpListener, runtime::Runtime};

use super::{Archive, CHAIN_ID, Fixture, NODE_KEY, OPTIONS, SEED, list_ranges, wait_until};

type SelectError = Box<dyn Fn(&Method, &str, &HeaderMap) -> Option<StatusCode> + Send>;

#[derive(Default)]
struct Bucket {
    objects: BTreeMap<String, Bytes>,
    select_error: Option<SelectError>,
    is_listing_denied: bool,
}

type SharedBucket = Arc<Mutex<Bucket>>;

struct Server {
    _runtime: Runtime,
    bucket: SharedBucket,
    endpoint: String,
}

/// A page has up to three keys.
async fn list_objects(
    State(bucket): State<SharedBucket>,
    Query(query): Query<HashMap<String, String>>,
) -> Response {
    let bucket = bucket.lock().unwrap();
    if bucket.is_listing_denied {
        return StatusCode::FORBIDDEN.into_response();
    }
    let previous_key = query.get("continuation-token").or(query.get("start-after"));
    let max_count = query.get("max-keys").map_or(3, |count| count.parse().unwrap());
    let objects: Vec<_> = (bucket.objects.iter())
        .filter(|(key, _)| key.starts_with(&query["prefix"]) && Some(*key) > previous_key)
        .take(max_count.min(3))
        .collect();
    let entries = objects.iter().map(|(key, bytes)| {
        format!(
            "<Contents><Key>{key}</Key><Size>{}</Size><LastModified>2026-01-01T00:00:00Z\
             </LastModified></Contents>",
            bytes.len()
        )
    });
    let token = (objects.last())
        .map(|(key, _)| format!("<NextContinuationToken>{key}</NextContinuationToken>"));
    let page: String = entries.chain(token).collect();
    format!("<ListBucketResult>{page}</ListBucketResult>").into_response()
}

async fn access_object(
    State(bucket): State<SharedBucket>,
    Path(key): Path<String>,
    method: Method,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let mut bucket = bucket.lock().unwrap();
    if let Some(status) = bucket.select_error.as_ref().and_then(|it| it(&method, &key, &headers)) {
        return status.into_response();
    }
    let metadata = [("etag", "\"1\""), ("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT")];
    if method == Method::PUT {
        bucket.objects.insert(key, body);
        return metadata.into_response();
    }
    let Some(bytes) = bucket.objects.get(&key) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let Some(range) = headers.get("range") else {
        return (metadata, bytes.clone()).into_response();
    };
    let (first, last) = range.to_str().unwrap()["bytes=".len()..].split_once('-').unwrap();
    let content_range = [("content-range", format!("bytes {first}-{last}/{}", bytes.len()))];
    let part = bytes.slice(first.parse::<usize>().unwrap()..=last.parse().unwrap());
    (StatusCode::PARTIAL_CONTENT, metadata, content_range, part).into_response()
}

impl Server {
    fn start() -> Self {
        let (runtime, bucket) = (Runtime::new().unwrap(), SharedBucket::default());
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let router = Router::new()
            .route("/history", get(list_objects))
            .route("/history/{*key}", any(access_object))
            .layer(DefaultBodyLimit::disable())
            .with_state(bucket.clone());
        runtime.spawn(axum::serve(listener, router).into_future());
        Self { _runtime: runtime, bucket, endpoint }
    }

    fn set_errors(
        &self,
        select_error: impl Fn(&Method, &str, &HeaderMap) -> Option<StatusCode> + Send + 'static,
    ) {
        self.bucket.lock().unwrap().select_error = Some(Box::new(select_error));
    }

    fn start_archive(&self, fixture: &Fixture, damage_timeout: Duration) -> Archive {
        let s3 = S3Settings {
            endpoint: self.endpoint.clone(),
            region: "us-east-1".into(),
            bucket: "history".into(),
            credentials_file: fixture.get_path("credentials.toml"),
        };
        let options = MoverOptions { scrub_interval: Duration::ZERO, damage_timeout, ..OPTIONS };
        fixture.start_archive_on(&HistorySettings { directory: None, s3: Some(s3) }, SEED, options)
    }
}

fn write_credentials(fixture: &Fixture, access_key_id: &str, other_lines: &str) {
    let text =
        format!("access_key_id = {access_key_id:?}\nsecret_access_key = \"s\"\n{other_lines}");
    fs::write(fixture.get_path("credentials.toml"), text).unwrap();
}

fn create_fixture() -> (Fixture, Server) {
    let fixture = Fixture::new();
    write_credentials(&fixture, "first", "");
    (fixture, Server::start())
}

fn wait_for_move(archive: &Archive) {
    wait_until("the checkpoint is copied", || {
        archive.statistics.checkpoint_bytes.load(Relaxed) > 0
    });
    assert!(archive.statistics.moved_bytes.load(Relaxed) > 0);
}

fn wait_for_failures(archive: &Archive, count: u64) {
    let expected = archive.statistics.failure_count.load(Relaxed) + count;
    wait_until("rounds have failed", || {
        assert_eq!(archive.statistics.damaged_object_count.load(Relaxed), 0);
        archive.statistics.failure_count.load(Relaxed) >= expected
    });
}

#[test]
fn moves_blocks_to_a_bucket_with_object_lock() {
    let (fixture, server) = create_fixture();
    server.set_errors(|method, _, headers| {
        (method == Method::PUT && !headers.contains_key("x-amz-checksum-sha256"))
            .then_some(StatusCode::BAD_REQUEST)
    });
    wait_for_move(&server.start_archive(&fixture, Duration::ZERO));
}

#[test]
fn starts_without_credentials_and_follows_their_rotation() {
    let (fixture, server) = (Fixture::new(), Server::start());
    server.set_errors(|_, _, headers| {
        let has_key = headers["authorization"].to_str().unwrap().contains("Credential=second/");
        let has_token = headers.get("x-amz-security-token").is_some_and(|it| it == "token");
        (!has_key || !has_token).then_some(StatusCode::FORBIDDEN)
    });
    let archive = server.start_archive(&fixture, Duration::ZERO);
    wait_for_failures(&archive, 1);
    write_credentials(&fixture, "first", "");
    wait_for_failures(&archive, 2);
    write_credentials(&fixture, "second", "session_token = \"token\"");
    wait_for_move(&archive);
}

#[test]
fn a_throttled_prefix_is_not_damaged() {
    let (fixture, server) = create_fixture();
    let archive = server.start_archive(&fixture, Duration::ZERO);
    wait_for_move(&archive);
    server.set_errors(|method, key, _| {
        (method == Method::GET && key.contains("/settlement/"))
            .then_some(StatusCode::SERVICE_UNAVAILABLE)
    });
    wait_for_failures(&archive, 3);
    assert_eq!(list_ranges(&*archive.store), [(1, 13)]);
}

#[test]
fn an_unreadable_object_is_damaged_only_after_the_damage_timeout() {
    let (fixture, server) = create_fixture();
    let archive = server.start_archive(&fixture, Duration::MAX);
    wait_for_move(&archive);
    server.set_errors(|method, key, _| {
        (method == Method::GET && key.ends_with(".v1")).then_some(StatusCode::SERVICE_UNAVAILABLE)
    });
    wait_for_failures(&archive, 3);
    drop(archive);

    let archive = server.start_archive(&fixture, Duration::from_millis(100));
    wait_until("the object is damaged", || {
        archive.statistics.damaged_object_count.load(Relaxed) == 1
    });
    assert_eq!(list_ranges(&*archive.store), [(11, 13)]);
}

#[test]
fn moves_blocks_although_listings_fail() {
    let (fixture, server) = create_fixture();
    server.bucket.lock().unwrap().is_listing_denied = true;
    let archive = server.start_archive(&fixture, Duration::ZERO);
    wait_for_move(&archive);
    wait_for_failures(&archive, 1);
}

#[test]
fn finds_its_objects_among_keys_that_are_no_paths() {
    let (fixture, server) = create_fixture();
    wait_for_move(&server.start_archive(&fixture, Duration::ZERO));
    // The object's key is between those of the last two pairs.
    let zero_keys = ["0 notes.txt", "0/../copy", "0//copy", "01//copy", "02/./copy"];
    for key in ["", "/copy", "../copy", "backup//copy"].into_iter().chain(zero_keys) {
        let key = format!("{CHAIN_ID}/{NODE_KEY}/settlement/{key}");
        server.bucket.lock().unwrap().objects.insert(key, Bytes::from_static(b"text"));
    }
    fs::remove_file(fixture.get_path("data/history.catalog")).unwrap();
    let archive = server.start_archive(&fixture, Duration::ZERO);
    wait_until("the object is adopted", || list_ranges(&*archive.store) == [(1, 13)]);
    assert_eq!(archive.statistics.failure_count.load(Relaxed), 0);
}

/// Runs another test in a child process, because the environment selects the certificates.
#[test]
fn moves_blocks_over_http_without_ca_certificates() {
    let fixture = Fixture::new();
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "s3::moves_blocks_to_a_bucket_with_object_lock"])
        .envs(["SSL_CERT_FILE", "SSL_CERT_DIR"].map(|name| (name, fixture.get_path("absent"))))
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("ok. 1 passed"), "{text}");
}
