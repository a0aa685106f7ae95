use axum::{Router, routing::get};
use futures_util::StreamExt;
use tokio::{net::TcpListener, sync::mpsc};

use super::*;

/// Returns a server's URL, and the sockets that it accepts.
async fn start_server() -> (String, mpsc::UnboundedReceiver<WebSocket>) {
    let (sender, sockets) = mpsc::unbounded_channel();
    let accept_socket = async move |upgrade: WebSocketUpgrade| {
        upgrade.on_upgrade(async move |socket| sender.send(socket).unwrap())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("ws://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/", get(accept_socket))).into_future());
    (url, sockets)
}

#[tokio::test]
async fn stops_reading_the_pings_of_a_client_that_reads_no_pong() {
    let (url, mut sockets) = start_server().await;
    let (mut client, _) = tokio_tungstenite::connect_async(&url).await.unwrap();
    let mut socket = ClientSocket::new(sockets.recv().await.unwrap());
    // These 125 MiB exceed the kernel's buffers.
    let ping = tokio_tungstenite::tungstenite::Message::Ping(vec![0; 125].into());
    let mut pings = futures_util::stream::repeat(ping).take(1 << 20).map(Ok);
    tokio::select! {
        result = socket.receive_call() => {
            assert!(result.is_err_and(|error| error.to_string().contains("does not read")));
        }
        _ = client.send_all(&mut pings) => panic!("the adapter has queued a pong for each ping"),
    }
}

#[tokio::test]
async fn closes_only_a_connection_that_answers_no_ping_for_a_minute() {
    let (url, mut sockets) = start_server().await;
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
