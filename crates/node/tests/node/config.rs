use std::{fs, os::unix::fs::PermissionsExt};

use bexley_node::{keys::*, *};
use bexley_replica::{OwnAddress, ReplicaConfig, Role};
use bexley_types::{Epoch, NodeKey};

const MINIMAL_CONFIG: &str = r#"
name = "validator-0"
role = "validator"
genesis_file = "../genesis.json"
genesis_snapshot_file = "/srv/genesis.snapshot"
key_directory = "keys"
data_directory = "data"
peer_listen_address = "127.0.0.1:7000"
client_listen_address = "127.0.0.1:7001"
"#;

fn load_text(text: &str) -> Result<NodeConfig, NodeError> {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("config.toml"), text).unwrap();
    NodeConfig::load(directory.path().join("config.toml"))
}

#[test]
fn omitted_keys_take_the_defaults_of_their_own_chain() {
    let config = load_text(&format!("{MINIMAL_CONFIG}[order_log]\nis_archive = true")).unwrap();
    let mut expected = ReplicaConfig::new(Role::Validator);
    expected.order_log.is_archive = true;
    let sockets = [config.peer_listen_address, config.client_listen_address];
    expected.own_addresses = Some(sockets.map(OwnAddress::Listening));
    assert_eq!(config.to_replica_config(), expected);
    assert!(config.data_directory.is_absolute() && config.data_directory.ends_with("data"));
    assert_eq!(config.genesis_snapshot_file.to_str(), Some("/srv/genesis.snapshot"));
}

#[test]
fn errors_name_the_invalid_key() {
    for (addition, expected) in [
        ("data_dir = \"x\"", "data_dir"),
        ("[settlement]\nis_archiv = true", "is_archiv"),
        ("[limits]\nmax_connections = 1", "max_connections"),
        ("[limits]\nmax_pending_queries = 0", "limits.max_pending_queries is 0"),
        ("[order_log]\nrequired_archive_count = 0", "order_log.required_archive_count is 0"),
        ("[settlement]\nmin_block_interval_us = 9000000", "9000000 exceeds"),
        ("[settlement]\nsnapshot_stride = 0", "below snapshot_stride 0"),
        ("[order_log]\nsnapshot_stride = 4\nsnapshot_phase = 4", "order_log.snapshot_phase 4"),
        ("[history.s3]\nbucket = \"b\"", "endpoint"),
        (
            "[history.s3]\nendpoint = \"s3\"\nregion = \"r\"\nbucket = \"b\"\ncredentials_file = \"f\"",
            "history.s3.endpoint",
        ),
        ("[gateway]\nhttp_address = \"127.0.0.1:1\"", "[gateway]"),
        ("[gateway]\nallowed_origins = [\"app.example.com\"]", "an origin such as"),
        ("[gateway]\nallowed_origins = [\"https://example.com/app\"]", "an origin such as"),
        ("[gateway]\nallowed_origins = [\"https://*.example.com\"]", "an origin such as"),
        ("[gateway]\ntrusted_proxies = [\"proxy\"]", "an IP address or a network"),
        ("[gateway]\ntrusted_proxies = [\"0.0.0.0/0\"]", "choose its own address"),
    ] {
        let message = load_text(&format!("{MINIMAL_CONFIG}{addition}")).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn rendered_file_comments_each_key_and_loads_unchanged() {
    let mut config = load_text(MINIMAL_CONFIG).unwrap();
    config.role = NodeRole::Gateway;
    config.gateway = Some(GatewaySettings {
        trusted_proxies: vec!["10.0.0.1".parse().unwrap()],
        allowed_origins: vec!["*".to_owned().try_into().unwrap()],
        ..GatewaySettings::new(config.peer_listen_address)
    });
    config.metrics_address = Some("0.0.0.0:7002".parse().unwrap());
    assert!(config.validate().unwrap_err().to_string().contains("requires metrics_token_file"));
    config.metrics_token_file = Some("/metrics.key".into());
    config.order_log.archives.push(PeerEndpoint { node_key: NodeKey::ZERO, address: "a:1".into() });
    let text = config.render_toml().unwrap();
    assert_eq!(load_text(&text).unwrap(), config);
    assert!(config.to_replica_config().publishes_book_events);
    let lines: Vec<_> = text.lines().collect();
    for pair in lines.windows(2).filter(|pair| pair[1].contains(" = ")) {
        assert!(pair[0].starts_with('#'), "{} has no comment", pair[1]);
    }
}

#[test]
fn documented_example_loads() {
    let manual = include_str!("../../../../docs/configuration.md");
    let example = manual.split("```toml\n").nth(1).unwrap().split("```").next().unwrap();
    assert_eq!(load_text(example).unwrap().role, NodeRole::Validator);
}

#[test]
fn key_files_are_private_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let keys = KeyDirectory::new(directory.path().join("keys"));
    let seed = create_seed_file(keys.get_epoch_key_path(Epoch(3))).unwrap();
    assert!(create_seed_file(keys.get_epoch_key_path(Epoch(3))).is_err());
    assert_eq!(keys.read_epoch_seed(Epoch(3)).unwrap().unwrap().0, seed.0);
    assert_ne!(keys.create_node_seed().unwrap().0, seed.0);
    assert!(keys.read_epoch_seed(Epoch(4)).unwrap().is_none());

    let path = keys.get_epoch_key_path(Epoch(3));
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    fs::write(&path, format!("\u{feff}{}\r\n", "07".repeat(32))).unwrap();
    assert_eq!(read_seed_file(&path).unwrap().0, [7; 32]);
    fs::write(&path, "abc").unwrap();
    assert!(matches!(read_seed_file(&path), Err(NodeError::MalformedFile { .. })));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(read_seed_file(&path), Err(NodeError::KeyPermissions { mode: 0o640, .. })));
}
