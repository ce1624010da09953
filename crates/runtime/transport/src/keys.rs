//! The cluster's key, and the TLS settings that follow from it.
//!
//! Every node and client of a cluster holds the same Ed25519 key. Each makes a self-signed certificate from
//! it, presents that, and trusts nothing else. The certificate is valid from 1975 to 4096, so a wrong clock
//! locks nobody out.

use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs};

use rustls::crypto::{CryptoProvider, aws_lc_rs as provider};
use rustls::pki_types::PrivateKeyDer;
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::knock::Knocker;

/// The name in every certificate.
pub(crate) const SERVER_NAME: &str = "spanvm";

/// What a process needs in order to take part in a cluster. Cheap to clone.
#[derive(Clone)]
pub struct Keys {
    pem: Arc<str>,
    pub(crate) knocker: Arc<Knocker>,
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
}

/// Why a key could not be saved or loaded.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// The file could not be read.
    #[error("cannot read the cluster's key, which `spanvm keygen` makes, from {0}")]
    Read(PathBuf, #[source] io::Error),
    /// The file could not be written.
    #[error("cannot write the cluster's key to {0}")]
    Write(PathBuf, #[source] io::Error),
    /// The file holds something else.
    #[error("{0} does not hold a cluster's key; copy it again from where the cluster was made")]
    Damaged(PathBuf),
}

impl Keys {
    /// Makes the key of a new cluster.
    pub fn generate() -> Self {
        let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).expect("the host has randomness");
        Self::from_pem(&pair.serialize_pem()).expect("a fresh key is valid")
    }

    /// Writes the key, as PKCS #8 in PEM, to a file that only its owner can read. Replaces it atomically.
    pub fn save(&self, path: &Path) -> Result<(), KeyError> {
        let draft = path.with_added_extension(format!("{}.new", std::process::id()));
        let write = || {
            let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
            file.write_all(self.pem.as_bytes())?;
            file.sync_all()?;
            fs::rename(&draft, path)?;
            fs::File::open(path.with_file_name("."))?.sync_all()
        };
        write().map_err(|error| {
            fs::remove_file(&draft).ok();
            KeyError::Write(path.into(), error)
        })
    }

    /// Reads a key that [`Keys::save`] wrote.
    pub fn load(path: &Path) -> Result<Self, KeyError> {
        let bytes = fs::read(path).map_err(|error| KeyError::Read(path.into(), error))?;
        Self::from_pem(&String::from_utf8_lossy(&bytes)).map_err(|_| KeyError::Damaged(path.into()))
    }

    /// Hands the key to another process.
    pub fn write_to(&self, mut pipe: impl Write) -> io::Result<()> {
        pipe.write_all(self.pem.as_bytes())
    }

    /// Takes what [`Keys::write_to`] wrote.
    pub fn read_from(pipe: impl Read) -> io::Result<Self> {
        Self::from_pem(&io::read_to_string(pipe)?).map_err(|_| io::ErrorKind::InvalidData.into())
    }

    fn from_pem(pem: &str) -> Result<Self, Box<dyn std::error::Error>> {
        let pair = rcgen::KeyPair::from_pem(pem)?;
        let certificate = rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?.self_signed(&pair)?;
        let chain = || vec![certificate.der().clone()];
        let key = || PrivateKeyDer::Pkcs8(pair.serialize_der().into());
        let mut roots = RootCertStore::empty();
        roots.add(certificate.der().clone())?;
        let roots = Arc::new(roots);
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![provider::kx_group::X25519],
            ..provider::default_provider()
        });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain(), key())?;
        client.resumption = rustls::client::Resumption::disabled();
        client.enable_sni = false;
        client.enable_secret_extraction = true;

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain(), key())?;
        server.send_tls13_tickets = 0;
        server.enable_secret_extraction = true;

        let knocker = Arc::new(Knocker::new(&pair)?);
        Ok(Self { pem: pem.into(), knocker, client: Arc::new(client), server: Arc::new(server) })
    }
}

impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Keys").finish_non_exhaustive()
    }
}
