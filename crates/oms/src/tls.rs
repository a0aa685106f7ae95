//! Which certificates of a gateway the adapter trusts.

use std::sync::Arc;

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_name,
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::ParsedCertificate,
};
use x509_cert::{
    Certificate,
    der::{Decode, oid::db::rfc5280::ID_KP_SERVER_AUTH},
    ext::pkix::ExtendedKeyUsage,
};

/// Trusts the system's certificates, or those in `SSL_CERT_FILE`.
pub fn create_tls_config() -> ClientConfig {
    let trusted_certificates = rustls_native_certs::load_native_certs().certs;
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(trusted_certificates.iter().cloned());
    let roots = Arc::new(roots);
    #[allow(deprecated, reason = "the ring provider has no post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut config = (ClientConfig::builder_with_provider(provider.clone()))
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
        .with_root_certificates(roots.clone())
        .with_no_client_auth();
    // It fails only without any root, and `config` then refuses every certificate.
    if let Ok(inner) = WebPkiServerVerifier::builder_with_provider(roots, provider).build() {
        let verifier = SelfSignedVerifier { inner, trusted_certificates };
        config.dangerous().set_certificate_verifier(Arc::new(verifier));
    }
    config
}

/// `openssl req -x509` marks a self-signed certificate as a CA's, which webpki refuses for a server.
/// Like OpenSSL, this accepts it if that exact certificate is trusted.
#[derive(Debug)]
struct SelfSignedVerifier {
    inner: Arc<WebPkiServerVerifier>,
    trusted_certificates: Vec<CertificateDer<'static>>,
}

/// A certificate without an extended key usage is valid for every purpose.
fn verify_server_purpose(certificate: &CertificateDer<'_>) -> Result<(), CertificateError> {
    let usage = Certificate::from_der(certificate)
        .and_then(|it| it.tbs_certificate().get_extension::<ExtendedKeyUsage>())
        .map_err(|_| CertificateError::BadEncoding)?;
    match usage.is_none_or(|(_, usage)| usage.0.contains(&ID_KP_SERVER_AUTH)) {
        true => Ok(()),
        false => Err(CertificateError::InvalidPurpose),
    }
}

impl ServerCertVerifier for SelfSignedVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.inner.verify_server_cert(certificate, intermediates, name, ocsp_response, now) {
            // webpki checks the validity period before this, and the purpose and name after it.
            Err(Error::InvalidCertificate(CertificateError::Other(error)))
                if matches!(error.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity))
                    && self.trusted_certificates.contains(certificate) =>
            {
                verify_server_purpose(certificate)?;
                verify_server_name(&ParsedCertificate::try_from(certificate)?, name)?;
                Ok(ServerCertVerified::assertion())
            }
            result => result,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}
