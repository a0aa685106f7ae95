//! Index, REST and WebSocket gateway.
