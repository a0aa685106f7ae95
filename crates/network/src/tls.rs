//! TLS 1.3 configurations in which an identity is an Ed25519 public key.
//!
//! The key travels in a self-signed X.509 certificate with a fixed layout, because most languages'
//! TLS libraries lack raw public keys (RFC 7250). Nothing else in the certificate is trusted.
//! Sessions are never resumed, so each handshake proves possession of the key.

use std::{net::Ipv4Addr, sync::Arc};

use bexley_crypto::SecretSeed;
use bexley_types::{Ed25519PublicKey, NodeKey};
use rustls::{
    CertificateError, ClientConfig, ClientConnection, DigitallySignedStruct, DistinguishedName,
    Error, OtherError, ServerConfig, ServerConnection, SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};

use crate::{NetworkError, session::Session};

/// The DER bytes before an Ed25519 seed in PKCS #8 (RFC 8410, section 7).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER bytes before an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER bytes of a certificate before its SubjectPublicKeyInfo: version 3, serial number 1,
/// Ed25519, the issuer `CN=bexley`, a validity from 1970 to 9999, and the subject `CN=bexley`.
const CERTIFICATE_PREFIX: &[u8] = b"\x30\x81\xd0\x30\x81\x83\xa0\x03\x02\x01\x02\x02\x01\x01\
    \x30\x05\x06\x03\x2b\x65\x70\x30\x11\x31\x0f\x30\x0d\x06\x03\x55\x04\x03\x0c\x06bexley\
    \x30\x20\x17\x0d700101000000Z\x18\x0f99991231235959Z\
    \x30\x11\x31\x0f\x30\x0d\x06\x03\x55\x04\x03\x0c\x06bexley";
/// The length of the outer tag and length, which the certificate's signature does not cover.
const CERTIFICATE_HEADER_BYTES: usize = 3;
/// The DER bytes between a certificate's key and its signature.
const SIGNATURE_PREFIX: &[u8] = b"\x30\x05\x06\x03\x2b\x65\x70\x03\x41\x00";
const PEER_ALPN: &[u8] = b"bexley-peer";
const CLIENT_ALPN: &[u8] = b"bexley-client";

pub(crate) fn parse_node_key(certificate: &[u8]) -> Result<NodeKey, Error> {
    let public_key_info = certificate.strip_prefix(CERTIFICATE_PREFIX);
    let key = public_key_info.and_then(|info| info.strip_prefix(PUBLIC_KEY_PREFIX)?.first_chunk());
    key.copied().map(Ed25519PublicKey).ok_or(CertificateError::BadEncoding.into())
}

pub(crate) struct Identity {
    pub node_key: NodeKey,
    pub certified_key: Arc<CertifiedKey>,
}

impl Identity {
    pub fn new(node_seed: &SecretSeed) -> Self {
        let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &node_seed.0].concat());
        let signer = ring::sign::any_eddsa_type(&private_key).expect("every seed is a valid key");
        let public_key_info = signer.public_key().expect("Ed25519 has a public key");
        let mut certificate = [CERTIFICATE_PREFIX, &public_key_info].concat();
        let signature = (signer.choose_scheme(&[SignatureScheme::ED25519]))
            .and_then(|scheme| scheme.sign(&certificate[CERTIFICATE_HEADER_BYTES..]).ok())
            .expect("an Ed25519 key signs any message");
        certificate.extend([SIGNATURE_PREFIX, &signature].concat());
        Self {
            node_key: parse_node_key(&certificate).expect("the key is an Ed25519 key"),
            certified_key: Arc::new(CertifiedKey::new(vec![certificate.into()], signer)),
        }
    }
}

#[allow(deprecated, reason = "the ring provider has no post-quantum key exchange")]
fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    })
}

/// Starts a connection to `remote_key`: as a peer with `identity`, or else as an anonymous client.
pub(crate) fn start_outbound_session(
    identity: Option<&Identity>,
    remote_key: NodeKey,
) -> Result<Session, NetworkError> {
    let provider = create_provider();
    let verifier = NodeKeyVerifier::new(&provider, Some(remote_key));
    let builder = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier);
    let (mut config, alpn) = match identity {
        Some(identity) => {
            let resolver = SingleCertAndKey::from(identity.certified_key.clone());
            (builder.with_client_cert_resolver(Arc::new(resolver)), PEER_ALPN)
        }
        None => (builder.with_no_client_auth(), CLIENT_ALPN),
    };
    config.alpn_protocols = vec![alpn.to_vec()];
    config.resumption = Resumption::disabled();
    // The verifier ignores the server name, and an IP address is not sent as SNI.
    let server_name = ServerName::from(Ipv4Addr::UNSPECIFIED);
    Ok(Session::new(ClientConnection::new(Arc::new(config), server_name)?.into()))
}

#[derive(Clone, Copy)]
pub(crate) enum Service {
    Peer,
    Client,
}

#[derive(Clone)]
pub(crate) struct TlsAcceptor(Arc<ServerConfig>);

impl TlsAcceptor {
    pub fn new(identity: &Identity, service: Service) -> Self {
        let provider = create_provider();
        let verifier = NodeKeyVerifier::new(&provider, None);
        let builder = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has a TLS 1.3 cipher suite");
        let (builder, alpn) = match service {
            Service::Peer => (builder.with_client_cert_verifier(verifier), PEER_ALPN),
            Service::Client => (builder.with_no_client_auth(), CLIENT_ALPN),
        };
        let resolver = SingleCertAndKey::from(identity.certified_key.clone());
        let mut config = builder.with_cert_resolver(Arc::new(resolver));
        config.alpn_protocols = vec![alpn.to_vec()];
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Self(Arc::new(config))
    }

    pub fn start_session(&self) -> Result<Session, NetworkError> {
        Ok(Session::new(ServerConnection::new(self.0.clone())?.into()))
    }
}

/// Accepts `pinned_key`, or any Ed25519 key if there is none.
#[derive(Debug)]
struct NodeKeyVerifier {
    pinned_key: Option<NodeKey>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl NodeKeyVerifier {
    fn new(provider: &CryptoProvider, pinned_key: Option<NodeKey>) -> Arc<Self> {
        Arc::new(Self { pinned_key, algorithms: provider.signature_verification_algorithms })
    }

    fn verify_key(&self, certificate: &[u8]) -> Result<(), Error> {
        let actual = parse_node_key(certificate)?;
        match self.pinned_key {
            Some(expected) if expected != actual => {
                let cause = Arc::new(NetworkError::NodeKeyMismatch { expected, actual });
                Err(CertificateError::Other(OtherError(cause)).into())
            }
            _ => Ok(()),
        }
    }
}

/// The methods that the two verifier traits of rustls have in common.
macro_rules! signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let public_key_info = [PUBLIC_KEY_PREFIX, &parse_node_key(certificate)?.0].concat();
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &public_key_info.into(),
                signature,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for NodeKeyVerifier {
    signature_methods!();

    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_key(certificate).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for NodeKeyVerifier {
    signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_key(certificate).map(|()| ClientCertVerified::assertion())
    }
}
