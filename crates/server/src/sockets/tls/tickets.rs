//! TLS session tickets that every process with the same secret can open, with no coordination.
//!
//! A ticket is the hour in which it was made, a random salt, and the sealed session. Its key is derived from
//! the secret, the hour and the salt. So no key is used twice, and a ticket expires with its hour.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::hkdf;
use ring::rand::{SecureRandom, SystemRandom};
use std::fmt::{self, Debug, Formatter};
use std::time::SystemTime;
use tokio_rustls::rustls::server::ProducesTickets;

const HOUR_SECONDS: u32 = 3600;
const LIFETIME_HOURS: u32 = 12;
const HOUR_BYTES: usize = 4;
const HEADER_BYTES: usize = HOUR_BYTES + 16;

/// Gives the present secret of a server's tickets.
pub type TicketSecret = Box<dyn Fn() -> Vec<u8> + Send + Sync>;

/// Seals and opens tickets.
pub struct Tickets {
    /// It is asked for each ticket, so one that has been rotated out opens nothing that is made later.
    secret: TicketSecret,
    /// An empty secret is known to all, so this takes its place.
    random: [u8; 32],
}

impl Debug for Tickets {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("Tickets")
    }
}

impl Tickets {
    pub fn new(secret: TicketSecret) -> Self {
        let mut random = [0; 32];
        SystemRandom::new().fill(&mut random).expect("the system has randomness");
        Self { secret, random }
    }

    fn seal(&self, hour: u32, session: &[u8]) -> Option<Vec<u8>> {
        let (mut header, mut sealed) = ([0; HEADER_BYTES], session.to_vec());
        header[..HOUR_BYTES].copy_from_slice(&hour.to_be_bytes());
        SystemRandom::new().fill(&mut header[HOUR_BYTES..]).ok()?;
        let (key, nonce) = self.single_use_key(&header)?;
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed).ok()?;
        Some([&header[..], &sealed].concat())
    }

    fn open(&self, hour: u32, ticket: &[u8]) -> Option<Vec<u8>> {
        let (header, sealed) = ticket.split_first_chunk::<HEADER_BYTES>()?;
        let made = u32::from_be_bytes(*header.first_chunk()?);
        // Another machine's clock may already be in the next hour.
        if !(hour.saturating_sub(LIFETIME_HOURS)..=hour + 1).contains(&made) {
            return None;
        }
        let (key, nonce) = self.single_use_key(header)?;
        Some(key.open_in_place(nonce, Aad::empty(), &mut sealed.to_vec()).ok()?.to_vec())
    }

    fn single_use_key(&self, header: &[u8]) -> Option<(LessSafeKey, Nonce)> {
        let secret = (self.secret)();
        let secret = if secret.is_empty() { &self.random[..] } else { &secret };
        let master = hkdf::Salt::new(hkdf::HKDF_SHA256, b"zonedb TLS session tickets").extract(secret);
        let key = UnboundKey::from(master.expand(&[header], &AES_256_GCM).ok()?);
        Some((LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12])))
    }
}

fn this_hour() -> u32 {
    (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / u64::from(HOUR_SECONDS)) as u32
}

impl ProducesTickets for Tickets {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        LIFETIME_HOURS * HOUR_SECONDS
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        self.seal(this_hour(), session)
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        self.open(this_hour(), ticket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tickets(secret: &'static [u8]) -> Tickets {
        Tickets::new(Box::new(|| secret.into()))
    }

    #[test]
    fn a_ticket_opens_only_whole_with_its_secret_and_in_its_time() {
        let (maker, other) = (tickets(b"secret"), tickets(b"secret"));
        let ticket = maker.seal(100, b"session").unwrap();
        let hours: Vec<_> = (0..200).filter(|&hour| other.open(hour, &ticket).is_some()).collect();
        assert_eq!(hours, Vec::from_iter(99..=112));
        assert_eq!(other.open(100, &ticket).unwrap(), b"session");
        assert_eq!(tickets(b"another").open(100, &ticket), None);
        for index in 0..ticket.len() {
            let mut altered = ticket.clone();
            altered[index] ^= 1;
            assert_eq!((other.open(100, &altered), other.open(100, &ticket[..index])), (None, None));
        }
    }

    #[test]
    fn processes_without_a_secret_share_no_key() {
        assert_eq!(tickets(b"").open(1, &tickets(b"").seal(1, b"session").unwrap()), None);
    }
}
