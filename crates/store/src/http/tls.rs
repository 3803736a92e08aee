//! TLS: which certificates are trusted, and what to tell a user of one that is not.

use std::{
    io,
    sync::{Arc, LazyLock},
    time::{Duration, Instant, UNIX_EPOCH},
};

use cranny_env::StoreError;
use parking_lot::Mutex;
use rustls_platform_verifier::Verifier;
use tokio_rustls::{
    TlsConnector,
    rustls::{
        AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, Error,
        SignatureScheme,
        client::{
            danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
            verify_server_name,
        },
        crypto::{self, CryptoProvider},
        pki_types::{CertificateDer, ServerName, UnixTime},
        server::ParsedCertificate,
    },
};

use super::{connection::Stream, explain, unreachable};

/// The least time between two readings of the roots.
const REREAD_PAUSE: Duration = Duration::from_secs(2);

const TRUST: &str = "add it to the system's certificates, or name it in SSL_CERT_FILE before \
                     `cranny run` starts";

static CONFIG: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let trust = Trust { provider: provider.clone(), roots: Mutex::default() };
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let builder = builder.expect("the default provider has the default versions");
    let builder = builder.dangerous().with_custom_certificate_verifier(Arc::new(trust));
    Arc::new(builder.with_no_client_auth())
});

/// Secures a stream to `host`. The certificate is always verified.
pub(super) async fn secure(
    host: &str,
    stream: Box<dyn Stream>,
) -> Result<Box<dyn Stream>, StoreError> {
    let name = ServerName::try_from(host.to_owned()).map_err(|error| explain(&error))?;
    match TlsConnector::from(CONFIG.clone()).connect(name, stream).await {
        Ok(stream) => Ok(Box::new(stream)),
        Err(error) => Err(unreachable(reason(&error))),
    }
}

/// The system's verifier, which reads its roots at first use, and again when it knows no issuer.
#[derive(Debug)]
struct Trust {
    provider: Arc<CryptoProvider>,
    roots: Mutex<Option<Arc<Roots>>>,
}

#[derive(Debug)]
struct Roots {
    read_at: Instant,
    verifier: Result<Verifier, Error>,
    certificates: LazyLock<Vec<CertificateDer<'static>>>,
}

impl Trust {
    fn roots(&self, age_max: Duration) -> Arc<Roots> {
        let mut roots = self.roots.lock();
        roots.take_if(|roots| roots.read_at.elapsed() > age_max);
        let read = || Roots {
            read_at: Instant::now(),
            verifier: Verifier::new(self.provider.clone()),
            certificates: LazyLock::new(|| rustls_native_certs::load_native_certs().certs),
        };
        roots.get_or_insert_with(|| Arc::new(read())).clone()
    }
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        others: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verify = |roots: Arc<Roots>| {
            let verifier = roots.verifier.as_ref().map_err(Error::clone)?;
            match verifier.verify_server_cert(own, others, name, ocsp, now) {
                // `openssl req -x509` marks a server's certificate as an authority's. A trusted
                // authority could sign itself any other. Its dates have been checked by now.
                Err(error) if is_authority(&error) && roots.certificates.contains(own) => {
                    verify_server_name(&ParsedCertificate::try_from(own)?, name)?;
                    Ok(ServerCertVerified::assertion())
                }
                outcome => outcome,
            }
        };
        verify(self.roots(Duration::MAX)).or_else(|_| verify(self.roots(REREAD_PAUSE)))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &self.provider.signature_verification_algorithms;
        crypto::verify_tls12_signature(message, certificate, signed, algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &self.provider.signature_verification_algorithms;
        crypto::verify_tls13_signature(message, certificate, signed, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.provider.signature_verification_algorithms.supported_schemes()
    }
}

fn detail(error: &Error) -> Option<&webpki::Error> {
    match error {
        Error::InvalidCertificate(CertificateError::Other(other)) => other.0.downcast_ref(),
        _ => None,
    }
}

/// Whether a server has shown an authority's certificate as its own.
fn is_authority(error: &Error) -> bool {
    matches!(detail(error), Some(webpki::Error::CaUsedAsEndEntity))
}

/// What has failed, and how to mend it.
fn reason(failure: &io::Error) -> String {
    let Some(error) = failure.get_ref().and_then(|inner| inner.downcast_ref::<Error>()) else {
        return format!("TLS failed: {failure}");
    };
    match error {
        _ if is_authority(error) => {
            format!("its certificate is self-signed, and not trusted. If it is yours, {TRUST}")
        }
        _ if matches!(detail(error), Some(webpki::Error::UnsupportedCertVersion)) => {
            "its certificate is of an obsolete version. Make one with a subjectAltName".to_owned()
        }
        Error::InvalidCertificate(flaw) => certificate_reason(flaw),
        Error::General(_) => "this device has no certificates to trust. Install the system's \
                              (ca-certificates), or check SSL_CERT_FILE and SSL_CERT_DIR"
            .to_owned(),
        Error::InvalidMessage(_) => {
            "it does not speak TLS on that port. Check the URL's scheme and port".to_owned()
        }
        Error::PeerIncompatible(_)
        | Error::AlertReceived(
            AlertDescription::ProtocolVersion | AlertDescription::HandshakeFailure,
        ) => "it agrees on no safe kind of TLS. Check the host's name, and have the server offer \
              TLS 1.2 or later with no certificate asked of clients"
            .to_owned(),
        other => format!("TLS failed: {other}"),
    }
}

fn certificate_reason(flaw: &CertificateError) -> String {
    let day = |time: &UnixTime| {
        let moment = UNIX_EPOCH + Duration::from_secs(time.as_secs());
        humantime::format_rfc3339_seconds(moment).to_string()[.."YYYY-MM-DD".len()].to_owned()
    };
    match flaw {
        CertificateError::UnknownIssuer | CertificateError::BadSignature => format!(
            "its certificate is from no authority that this device trusts. Check whether this \
             network wants you to sign in. If you trust that authority, {TRUST}"
        ),
        CertificateError::ExpiredContext { time, not_after } => format!(
            "its certificate expired on {}, and this device's clock says {}. Set the clock, or have \
             the certificate renewed",
            day(not_after),
            day(time)
        ),
        CertificateError::NotValidYetContext { time, not_before } => format!(
            "its certificate is valid only from {}, and this device's clock says {}. Set the clock",
            day(not_before),
            day(time)
        ),
        CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. } => {
            "its certificate is for another name. Check the URL, and whether this network wants you \
             to sign in. A certificate of your own needs that name in its subjectAltName"
                .to_owned()
        }
        other => format!("its certificate is not valid for a server ({other}). Have it replaced"),
    }
}
