//! The certificate that new connections get, which follows its files.

use super::crypto_provider;
use anyhow::{Context, Result};
use std::path::PathBuf;
use std::sync::{Arc, RwLock};
use std::time::Duration;
use tokio::signal::unix::Signal;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A certificate chain and its private key.
#[derive(Debug)]
pub struct Certificate {
    files: Files,
    current: RwLock<Arc<CertifiedKey>>,
}

#[derive(Debug)]
struct Files {
    chain: PathBuf,
    key: PathBuf,
}

/// The contents of the chain's file and the key's, or why one cannot be read.
type Contents = Result<[Vec<u8>; 2], String>;

impl Certificate {
    /// Reads the files, and returns a task that reads them again when they change or `hangup` fires.
    pub fn load(
        chain: PathBuf,
        key: PathBuf,
        hangup: Signal,
    ) -> Result<(Arc<Self>, impl Future<Output = ()>)> {
        let files = Files { chain, key };
        let contents = files.read();
        let certificate = Arc::new(Self { current: RwLock::new(files.parse(&contents)?), files });
        Ok((certificate.clone(), certificate.follow(contents, hangup)))
    }

    /// Contents are compared, because a renewal may swap a symbolic link or keep the time of modification.
    /// A change must last for two looks, because a chain that is cut between two certificates is still valid.
    async fn follow(self: Arc<Self>, mut tried: Contents, mut hangup: Signal) {
        let mut previous = tried.clone();
        loop {
            let asked = tokio::time::timeout(LOOK_EVERY, hangup.recv()).await.is_ok();
            let reader = self.clone();
            let Ok(contents) = tokio::task::spawn_blocking(move || reader.files.read()).await else { return };
            if asked || (contents == previous && contents != tried) {
                match self.files.parse(&contents) {
                    Ok(new) => {
                        *self.current.write().expect("no holder of this lock panics") = new;
                        tracing::info!("the TLS certificate was reloaded");
                    }
                    Err(why) => tracing::warn!("keeping the old TLS certificate: {why:#}"),
                }
                tried = contents.clone();
            }
            previous = contents;
        }
    }
}

impl Files {
    fn read(&self) -> Contents {
        let read = |path: &PathBuf| {
            std::fs::read(path).map_err(|error| format!("cannot read {}: {error}", path.display()))
        };
        Ok([read(&self.chain)?, read(&self.key)?])
    }

    fn parse(&self, contents: &Contents) -> Result<Arc<CertifiedKey>> {
        let [chain, key] = contents.as_ref().map_err(|why| anyhow::anyhow!("{why}"))?;
        let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<_, _>>();
        let chain =
            chain.with_context(|| format!("cannot read certificates from {}", self.chain.display()))?;
        let key = PrivateKeyDer::from_pem_slice(key)
            .with_context(|| format!("cannot read a key from {}", self.key.display()))?;
        let pair = CertifiedKey::from_der(chain, key, &crypto_provider());
        Ok(pair.context("--tls-cert and --tls-key do not go together")?.into())
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().expect("no holder of this lock panics").clone())
    }
}
