//! The certificate that a run's servers show to its bots.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// All servers share one name, as they would behind a load balancer.
pub const SERVER_NAME: &str = "play.zonedb.test";

/// A self-signed ECDSA P-256 certificate with its key. It is made for one run, and only that run's bots trust it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certificate {
    pub der: Vec<u8>,
    pub pem: String,
    pub key_pem: String,
}

impl Certificate {
    pub fn generate() -> Result<Self> {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let params = rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?;
        let certificate = params.self_signed(&key).context("making a certificate")?;
        Ok(Self { der: certificate.der().to_vec(), pem: certificate.pem(), key_pem: key.serialize_pem() })
    }
}
