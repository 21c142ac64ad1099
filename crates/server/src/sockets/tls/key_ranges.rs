//! Learns where rustls keeps a connection's keys, so that they can be prefetched.
//!
//! A key with its tables takes nine cache lines, which are cold whenever a client has its turn. rustls does not show
//! where they are. So each TLS 1.3 cipher suite is wrapped in one that notes the place of each key that it makes. The
//! wrapper has no cryptography of its own, and keeps nothing but addresses.

use std::cell::Cell;
use std::sync::LazyLock;
use tokio_rustls::rustls::crypto::CipherSuiteCommon;
use tokio_rustls::rustls::crypto::cipher::{
    AeadKey, Iv, MessageDecrypter, MessageEncrypter, Tls13AeadAlgorithm, UnsupportedOperationError,
};
use tokio_rustls::rustls::{ConnectionTrafficSecrets, SupportedCipherSuite, Tls13CipherSuite};
use zonedb_model::MemoryRange;

/// Where one connection's keys are. Both ranges are empty under TLS 1.2.
#[derive(Clone, Copy, Default)]
pub struct KeyRanges {
    pub encrypting: MemoryRange,
    pub decrypting: MemoryRange,
}

thread_local! {
    static NOTED: Cell<KeyRanges> = Cell::default();
}

impl KeyRanges {
    /// Runs `work` on the connection that has these keys. Returns its result, and where the keys are afterwards.
    #[inline]
    pub fn follow<T>(self, work: impl FnOnce() -> T) -> (T, Self) {
        NOTED.set(self);
        (work(), NOTED.get())
    }
}

/// The cipher suites of [`super::crypto_provider`], wrapped for [`KeyRanges::follow`].
pub static CIPHER_SUITES: LazyLock<Vec<SupportedCipherSuite>> =
    LazyLock::new(|| super::crypto_provider().cipher_suites.iter().copied().map(wrap).collect());

fn wrap(suite: SupportedCipherSuite) -> SupportedCipherSuite {
    let Some(inner) = suite.tls13() else { return suite };
    SupportedCipherSuite::Tls13(Box::leak(Box::new(Tls13CipherSuite {
        common: CipherSuiteCommon { ..inner.common },
        aead_alg: Box::leak(Box::new(Noting(inner.aead_alg))),
        ..*inner
    })))
}

struct Noting(&'static dyn Tls13AeadAlgorithm);

impl Tls13AeadAlgorithm for Noting {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        let encrypter = self.0.encrypter(key, iv);
        NOTED.set(KeyRanges { encrypting: MemoryRange::of(&*encrypter), ..NOTED.get() });
        encrypter
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        let decrypter = self.0.decrypter(key, iv);
        NOTED.set(KeyRanges { decrypting: MemoryRange::of(&*decrypter), ..NOTED.get() });
        decrypter
    }

    fn key_len(&self) -> usize {
        self.0.key_len()
    }

    fn extract_keys(
        &self,
        key: AeadKey,
        iv: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        self.0.extract_keys(key, iv)
    }

    fn fips(&self) -> bool {
        self.0.fips()
    }
}
