//! TLS 1.3 with raw public keys (RFC 7250). Every process of a run derives the same Ed25519 key pair from the service
//! key, and accepts only a peer that signs the handshake with it.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::ring::sign::any_eddsa_type;
use rustls::crypto::verify_tls13_signature_with_raw_key;
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, ServerConfig, SignatureScheme,
};

use crate::key::{ServiceKey, build_provider};

/// The DER bytes that precede the seed in the PKCS #8 encoding of an Ed25519 private key (RFC 8410, section 7).
const ED25519_PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) fn build_client_config(key: ServiceKey) -> Arc<ClientConfig> {
    let (key_pair, verifier) = derive_credentials(key);
    let mut config = ClientConfig::builder_with_provider(Arc::new(build_provider()))
        .with_protocol_versions(&[&TLS13])
        .expect("ring supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key_pair)));
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

pub(crate) fn build_server_config(key: ServiceKey) -> Arc<ServerConfig> {
    let (key_pair, verifier) = derive_credentials(key);
    let mut config = ServerConfig::builder_with_provider(Arc::new(build_provider()))
        .with_protocol_versions(&[&TLS13])
        .expect("ring supports TLS 1.3")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key_pair)));
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

fn derive_credentials(key: ServiceKey) -> (Arc<CertifiedKey>, Arc<PinnedKeyVerifier>) {
    let private_key = [ED25519_PKCS8_PREFIX, &key.derive_ed25519_seed()].concat();
    let signing_key = any_eddsa_type(&private_key.into()).expect("any 32 bytes are an Ed25519 seed");
    let public_key = signing_key.public_key().expect("an Ed25519 key has a public key").into_owned();
    let key_pair = CertifiedKey::new(vec![public_key.to_vec().into()], signing_key);
    (Arc::new(key_pair), Arc::new(PinnedKeyVerifier { public_key }))
}

#[derive(Debug)]
struct PinnedKeyVerifier {
    public_key: SubjectPublicKeyInfoDer<'static>,
}

impl PinnedKeyVerifier {
    fn verify_public_key(&self, public_key: &CertificateDer) -> Result<(), Error> {
        match public_key.as_ref() == self.public_key.as_ref() {
            true => Ok(()),
            false => Err(Error::General("the peer does not have this run's service key".into())),
        }
    }
}

/// The methods that the verifier traits of the client and the server have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _public_key: &CertificateDer,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _public_key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = build_provider().signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &self.public_key, signature, &algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKeyVerifier {
    implement_signature_methods!();

    fn verify_server_cert(
        &self,
        public_key: &CertificateDer,
        _intermediates: &[CertificateDer],
        _server_name: &ServerName,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_public_key(public_key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for PinnedKeyVerifier {
    implement_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        public_key: &CertificateDer,
        _intermediates: &[CertificateDer],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_public_key(public_key).map(|()| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;
    use std::thread;

    use rustls::{ClientConnection, ServerConnection};

    use super::*;

    #[test]
    fn server_refuses_client_that_has_only_the_public_key() {
        let [key, other_key] = [(); 2].map(|()| ServiceKey::generate().unwrap());
        let complete_handshake = |public_key_source, private_key_source| {
            let key_pair = CertifiedKey::new(
                derive_credentials(public_key_source).0.cert.clone(),
                derive_credentials(private_key_source).0.key.clone(),
            );
            let mut config = Arc::unwrap_or_clone(build_client_config(key));
            config.client_auth_cert_resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(key_pair.into()));
            let mut client = ClientConnection::new(config.into(), "host".try_into().unwrap()).unwrap();
            let (mut client_socket, mut server_socket) = UnixStream::pair().unwrap();
            thread::spawn(move || client.complete_io(&mut client_socket));
            ServerConnection::new(build_server_config(key)).unwrap().complete_io(&mut server_socket)
        };
        assert!(complete_handshake(key, key).is_ok());
        assert!(complete_handshake(other_key, other_key).unwrap_err().to_string().contains("service key"));
        assert!(complete_handshake(key, other_key).unwrap_err().to_string().contains("BadSignature"));
    }
}
