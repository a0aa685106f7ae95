# A test network of 4 matchers, 4 validators and a gateway at http://127.0.0.1:8080.
# One volume holds every key, so it must hold no value. See docs/containers.md.
name: bexley

x-container: &container
  image: bexley
  pull_policy: never
  volumes: ["network:/var/lib/bexley"]
  environment:
    BEXLEY_DIRECTORY: network
  cap_drop: [ALL]

x-node: &node
  <<: *container
  depends_on:
    init:
      condition: service_completed_successfully
  restart: unless-stopped
  stop_grace_period: 30s
  ulimits:
    nofile: 65536
    core: 0

services:
  init:
    <<: *container
    build:
      context: ../..
      dockerfile: deploy/container/Containerfile
    pull_policy: build
    entrypoint: [init-network]
    command: [--accounts, "100", --markets, "2"]
  matcher-0:
    <<: *node
    command: [node, --config, network/nodes/matcher-0/config.toml]
    healthcheck:
      test: [CMD, curl, --fail, "http://127.0.0.1:7402/ready"]
  matcher-1:
    <<: *node
    command: [node, --config, network/nodes/matcher-1/config.toml]
    healthcheck:
      test: [CMD, curl, --fail, "http://127.0.0.1:7405/ready"]
  matcher-2:
    <<: *node
    command: [node, --config, network/nodes/matcher-2/config.toml]
    healthcheck:
      test: [CMD, curl, --fail, "http://127.0.0.1:7408/ready"]
  matcher-3:
    <<: *node
    command: [node, --config, network/nodes/matcher-3/config.toml]
    healthcheck:
      test: [CMD, curl, --fail, "http://127.0.0.1:7411/ready"]
  validator-0:
    <<: *node
    command: [node, --config, network/nodes/validator-0/config.toml]
    healthcheck:
      test: [CMD, curl, --fail, "http://127.0.0.1:7414/ready"]
  validator-1:
    <<: *node
    command: [node, --config, network/nodes/validator-1/config.toml]
    healthcheck:
      test: [CMD, curl, --fail, "http://127.0.0.1:7417/ready"]
  validator-2:
    <<: *node
    command: [node, --config, network/nodes/validator-2/config.toml]
    healthcheck:
      test: [CMD, curl, --fail, "http://127.0.0.1:7420/ready"]
  validator-3:
    <<: *node
    command: [node, --config, network/nodes/validator-3/config.toml]
    healthcheck:
      test: [CMD, curl, --fail, "http://127.0.0.1:7423/ready"]
  gateway-0:
    <<: *node
    command: [node, --config, network/nodes/gateway-0/config.toml]
    healthcheck:
      test: [CMD, curl, --fail, "http://127.0.0.1:7426/ready"]
    ports: ["127.0.0.1:8080:7427"]

volumes:
  network:
