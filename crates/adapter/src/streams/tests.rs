use axum::{Router, routing::get};
use futures_util::StreamExt;
use tokio::{net::TcpListener, sync::mpsc};

use super::*;

#[tokio::test]
async fn closes_only_a_connection_that_answers_no_ping_for_a_minute() {
    let (sender, mut sockets) = mpsc::unbounded_channel();
    let accept_socket = async move |upgrade: WebSocketUpgrade| {
        upgrade.on_upgrade(async move |socket| sender.send(socket).unwrap())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("ws://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/", get(accept_socket))).into_future());
    for sends_pongs in [false, true] {
        let (mut client, _) = tokio_tungstenite::connect_async(&url).await.unwrap();
        let mut socket = ClientSocket::new(sockets.recv().await.unwrap());
        tokio::time::pause();
        let started_at = Instant::now();
        tokio::select! {
            result = timeout(20 * PING_INTERVAL, socket.receive_call()) => match sends_pongs {
                true => assert!(result.is_err(), "a client that sends pongs was disconnected"),
                false => {
                    assert!(matches!(result, Ok(Err(_))), "a silent client stayed connected");
                    assert!((79..=80).contains(&started_at.elapsed().as_secs()));
                }
            },
            // Reading answers each ping.
            () = async { while client.next().await.is_some() {} }, if sends_pongs => unreachable!(),
        }
        tokio::time::resume();
    }
}
