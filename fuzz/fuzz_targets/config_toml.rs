//! A node's configuration file. One that loads must survive rendering.
#![no_main]

use bexley_fuzz::create_input_file;
use bexley_node::{NodeConfig, NodeRole};

fn run_input(input: &[u8]) {
    if let Ok(config) = NodeConfig::load(create_input_file(input)) {
        config.to_replica_config();
        let rendered = create_input_file(config.render_toml().unwrap().as_bytes());
        assert_eq!(NodeConfig::load(rendered).unwrap(), config);
    }
}

fn create_seeds() -> Vec<Vec<u8>> {
    let [peer, client] = ["127.0.0.1:1", "[::1]:2"].map(|address| address.parse().unwrap());
    [NodeRole::Validator, NodeRole::Matcher, NodeRole::Gateway]
        .map(|role| NodeConfig::new("node", role, peer, client).render_toml().unwrap())
        .map(|text| text.split_inclusive('\n').filter(|line| !line.starts_with('#')).collect())
        .map(String::into_bytes)
        .into()
}

bexley_fuzz::define_target!(run_input, create_seeds);
