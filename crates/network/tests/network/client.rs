use std::time::Duration;

use bexley_crypto::SecretSeed;
use bexley_network::{ClientAcceptor, FrameReader, FrameWriter, NetworkError, connect_to_node};
use bexley_types::{
    ChainId, NodeKey,
    client_protocol::{MAX_CLIENT_FRAME_BYTES, MAX_SERVER_FRAME_BYTES},
};
use tokio::{
    net::{TcpListener, TcpStream},
    time::timeout,
};

use crate::fixtures::*;

type Connection = Result<(FrameReader, FrameWriter), NetworkError>;

fn get_server_key() -> NodeKey {
    TestPeer::new(1).key
}

async fn accept_client(listener: &TcpListener) -> Connection {
    let acceptor = ClientAcceptor::new(&SecretSeed([1; 32]), CHAIN_ID);
    acceptor.accept(listener.accept().await.unwrap().0).await
}

/// Returns the client's side and the server's side.
async fn create_connection(
    node_key: NodeKey,
    chain_id: ChainId,
    filter: fn(usize, u8) -> Option<u8>,
) -> (Connection, Connection) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = start_proxy(listener.local_addr().unwrap(), filter);
    tokio::join!(connect_to_node(&address, &node_key, &chain_id), accept_client(&listener))
}

fn forward_byte(_offset: usize, byte: u8) -> Option<u8> {
    Some(byte)
}

#[tokio::test]
async fn survives_cancellation_of_reads_and_flushes() {
    let (client, server) = create_connection(get_server_key(), CHAIN_ID, forward_byte).await;
    let ((mut reader, _client_writer), (_, mut writer)) = (client.unwrap(), server.unwrap());
    let expected = [0, 5, MAX_SERVER_FRAME_BYTES, 70_000].map(create_frame);
    expected.iter().for_each(|frame| writer.queue_frame(frame));
    let mut frames = Vec::new();
    while frames.len() < expected.len() {
        let _ = timeout(Duration::ZERO, writer.flush()).await;
        if let Ok(frame) = timeout(Duration::ZERO, reader.read_frame()).await {
            frames.push(frame.unwrap().unwrap());
        }
    }
    assert!(frames == expected);
    drop(writer);
    assert_eq!(reader.read_frame().await.unwrap(), None);
}

#[tokio::test]
async fn decodes_a_bounded_number_of_frames_ahead() {
    let (client, server) = create_connection(get_server_key(), CHAIN_ID, forward_byte).await;
    let ((_client_reader, mut writer), (mut reader, _writer)) = (client.unwrap(), server.unwrap());
    let frames = (0..20_000u16).map(u16::to_le_bytes);
    frames.clone().for_each(|frame| writer.queue_frame(&frame));
    let send_frames = async move { writer.flush().await.unwrap() };
    let receive_frames = async {
        for expected in frames {
            assert_eq!(reader.read_frame().await.unwrap().unwrap(), expected[..]);
            assert!(reader.count_buffered_frames() < 1_000);
        }
        assert_eq!(reader.read_frame().await.unwrap(), None);
    };
    tokio::join!(send_frames, receive_frames);
}

#[tokio::test]
async fn refuses_an_oversized_frame_and_can_still_reply() {
    let filter = |offset, byte| (offset < 20_000).then_some(byte);
    let (client, server) = create_connection(get_server_key(), CHAIN_ID, filter).await;
    let ((mut client_reader, mut client_writer), (mut reader, mut writer)) =
        (client.unwrap(), server.unwrap());
    client_writer.queue_frame(b"valid");
    client_writer.queue_frame(&create_frame(MAX_CLIENT_FRAME_BYTES + 1));
    client_writer.flush().await.unwrap();
    assert_eq!(reader.read_frame().await.unwrap().unwrap(), "valid");
    assert!(matches!(
        reader.read_frame().await,
        Err(NetworkError::FrameTooLarge { limit_bytes: MAX_CLIENT_FRAME_BYTES, .. })
    ));
    writer.queue_frame(b"refusal");
    writer.flush().await.unwrap();
    assert_eq!(client_reader.read_frame().await.unwrap().unwrap(), "refusal");
}

#[tokio::test]
async fn times_out_a_slow_sender() {
    let filter = |offset, byte| (offset < 20_000).then_some(byte);
    let (client, server) = create_connection(get_server_key(), CHAIN_ID, filter).await;
    let ((_client_reader, mut writer), (mut reader, _writer)) = (client.unwrap(), server.unwrap());
    writer.queue_frame(&create_frame(30_000));
    writer.flush().await.unwrap();
    tokio::time::pause();
    let result = reader.read_frame().await;
    assert!(matches!(result, Err(NetworkError::Timeout { operation: "frame", .. })));
}

#[tokio::test]
async fn times_out_a_silent_handshake() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    tokio::time::pause();
    let result = accept_client(&listener).await;
    assert!(matches!(result, Err(NetworkError::Timeout { operation: "handshake", .. })));
}

#[tokio::test]
async fn names_a_mismatched_node_key() {
    let other_key = TestPeer::new(2).key;
    let (client, server) = create_connection(other_key, CHAIN_ID, forward_byte).await;
    let Err(NetworkError::NodeKeyMismatch { expected, actual }) = client else {
        panic!("expected NodeKeyMismatch, found {:?}", client.err());
    };
    assert_eq!((expected, actual), (other_key, get_server_key()));
    assert!(server.is_err());
}

#[tokio::test]
async fn names_a_mismatched_chain_on_both_sides() {
    let other_chain = ChainId([8; 32]);
    let (client, server) = create_connection(get_server_key(), other_chain, forward_byte).await;
    assert!(matches!(client, Err(NetworkError::ChainMismatch { remote: CHAIN_ID, .. })));
    assert!(matches!(server, Err(NetworkError::ChainMismatch { local: CHAIN_ID, .. })));
}

#[test]
fn names_a_connection_to_the_peer_port() {
    let mut peer = TestPeer::new(1);
    let (address, node_key) = (peer.get_address().to_string(), peer.key);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let task = runtime.spawn(async move { connect_to_node(&address, &node_key, &CHAIN_ID).await });
    poll_until([&mut peer], |_| task.is_finished());
    let error = runtime.block_on(task).unwrap().err();
    assert!(matches!(error, Some(NetworkError::ServiceMismatch)), "{error:?}");
}
