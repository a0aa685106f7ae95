//! What the public API cannot produce: other protocol versions, and a key without its secret.

use bexley_crypto::SecretSeed;
use bexley_types::{ChainId, encode_value};

use crate::{
    NetworkError,
    frame::{FrameDecoder, append_frame},
    frame_budget::FrameBudget,
    hello::{Hello, HelloId, WIRE_VERSIONS},
    session::Session,
    tls::{Identity, Service, TlsAcceptor, start_outbound_session},
};

#[test]
fn names_another_version_whatever_its_hello_holds() {
    let hello = Hello::new(ChainId::ZERO, HelloId::default());
    for (frame, expected) in [(&[9, 0, 8, 0, 0xff][..], 8..=9), (&[1, 0, 0xff], 1..=1)] {
        assert!(matches!(
            hello.check_remote_hello(frame),
            Err(NetworkError::VersionMismatch { local, remote })
                if local == WIRE_VERSIONS && remote == expected
        ));
    }
    assert!(matches!(hello.check_remote_hello(&[1]), Err(NetworkError::MalformedHello(_))));
}

#[test]
fn accepts_a_newer_peer_that_shares_a_version() {
    let hello = Hello::new(ChainId::ZERO, HelloId::default());
    let mut frame = [encode_value(&hello), b"a new field".to_vec()].concat();
    frame[0] += 1;
    assert_eq!(hello.check_remote_hello(&frame).unwrap().1, *WIRE_VERSIONS.end());
}

#[test]
fn selects_the_version_of_an_older_peer() {
    let hello = Hello::new(ChainId::ZERO, HelloId::default());
    let mut frame = encode_value(&hello);
    frame[0] = 2;
    assert_eq!(hello.check_remote_hello(&frame).unwrap().1, 2);
}

#[test]
fn decodes_frames_split_at_any_offset() {
    let expected: [&[u8]; 3] = [b"", b"first", b"second"];
    let mut stream = Vec::new();
    expected.iter().for_each(|frame| append_frame(&mut stream, frame));
    for chunk_bytes in 1..=stream.len() {
        let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
        for mut chunk in stream.chunks(chunk_bytes) {
            while !chunk.is_empty() {
                frames.extend(decoder.decode_frame(&mut chunk, 6).unwrap());
            }
        }
        assert_eq!(frames, expected);
    }
}

fn transfer_ciphertext(sender: &mut Session, receiver: &mut Session) -> Result<(), NetworkError> {
    let mut ciphertext = Vec::new();
    sender.write_ciphertext(&mut ciphertext)?;
    receiver.decrypt_frame(&mut &ciphertext[..], 0).map(drop)
}

fn run_handshake(dialer: &Identity, listener: &Identity) -> Result<(), NetworkError> {
    let mut outbound = start_outbound_session(Some(dialer), listener.node_key)?;
    let mut inbound = TlsAcceptor::new(listener, Service::Peer).start_session()?;
    transfer_ciphertext(&mut outbound, &mut inbound)?;
    transfer_ciphertext(&mut inbound, &mut outbound)?;
    transfer_ciphertext(&mut outbound, &mut inbound)?;
    assert_eq!(inbound.get_remote_key()?, dialer.node_key);
    Ok(())
}

#[test]
fn refuses_a_public_key_without_its_secret() {
    let [honest, impersonated, mut forged] =
        [1, 2, 3].map(|seed| Identity::new(&SecretSeed([seed; 32])));
    forged.node_key = impersonated.node_key;
    std::sync::Arc::make_mut(&mut forged.certified_key).cert =
        impersonated.certified_key.cert.clone();
    run_handshake(&impersonated, &honest).unwrap();
    assert!(matches!(run_handshake(&forged, &honest), Err(NetworkError::Tls(_))));
    assert!(matches!(run_handshake(&honest, &forged), Err(NetworkError::Tls(_))));
}

#[test]
fn limits_large_partial_frames_across_connections() {
    let total_bytes = std::sync::Arc::default();
    let [mut first, mut second] = [(); 2].map(|()| FrameBudget::new(Clone::clone(&total_bytes)));
    first.set_buffered_bytes(128 << 20).unwrap();
    second.set_buffered_bytes(4 << 10).unwrap();
    let result = second.set_buffered_bytes(5 << 10);
    assert!(matches!(result, Err(NetworkError::BufferOverflow { .. })));
    drop(second);
    first.set_buffered_bytes(0).unwrap();
    FrameBudget::new(total_bytes).set_buffered_bytes(128 << 20).unwrap();
}
