//! Carries the registry's claims from an export to a load, so that each key stays with its account.
//!
//! A row's line has the claims to its key, so they stay with any lines that are picked out. One more file has all the
//! claims, since a row may name any key, and a claim may be why another subject has its second key.
//!
//! A claim keeps all other accounts out. So a load makes only those that its rows need, and only the operator can say
//! whether the other world's accounts are this one's too.

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::BufRead;
use std::path::Path;
use zonedb_format::registry::{
    ClaimKind, Fingerprint, HASHED_KEYS, RegistryAction, SOLE_ISSUER, reservation_of,
};
use zonedb_model::named_keys::keys_in_fields;
use zonedb_model::schema::Table;
use zonedb_model::{Grid, Key, NewRow, Phase, RowId};
use zonedb_operator::Operator;
use zonedb_server::gateway::{account_fingerprint, key_of_subject, nameless_fingerprint};
use zonedb_shard::Shard;

/// In an export's folder. No table's file has this ending.
pub const CLAIMS_FILE: &str = "claims.ndjson";
/// What a failure has left, once claims are being made.
pub const ONLY_CLAIMED: &str = "no row was loaded, but keys may be reserved for the file's accounts. Run this again \
    to finish, or give up all the export's accounts by loading its claims.ndjson with --accounts release";
const CLAIMS_AT_ONCE: usize = 256;
const KEYS_SHOWN: usize = 20;

/// What becomes of the accounts that a file names.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Accounts {
    /// They sign in to this world too. Their keys are reserved for them, and other issuers' users are kept out of those.
    Keep,
    /// This world has other issuers. Its own user with the same `sub` gets each key. One that has a player's row needs your word first:
    /// see `zonedb sole-issuer --help`.
    Drop,
    /// With claims.ndjson or --subjects: turn every earlier `keep` into `drop`, for the accounts that have not signed in since.
    Release,
}

/// Whose one key is.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claim {
    #[serde(skip_serializing_if = "Option::is_none")]
    subject: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    account: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    heir: Option<Hex>,
    /// The claim that a listed subject's account may inherit.
    #[serde(skip)]
    former: Option<Hex>,
}

impl Claim {
    fn without_accounts(self) -> Self {
        Self { subject: self.subject, ..Self::default() }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
struct Hex(Fingerprint);

impl From<Hex> for String {
    fn from(Hex(fingerprint): Hex) -> Self {
        format!("{:032x}", u128::from_be_bytes(fingerprint.0))
    }
}

impl TryFrom<String> for Hex {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let number = u128::from_str_radix(&text, 16).ok().filter(|_| text.len() == 32);
        Ok(Self(Fingerprint(number.ok_or("a claim has 32 hexadecimal digits")?.to_be_bytes())))
    }
}

/// A line of `CLAIMS_FILE`. It has a key with its claim, or else says that `zonedb sole-issuer` had been run.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Line {
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<Key>,
    #[serde(skip_serializing_if = "Option::is_none")]
    claim: Option<Claim>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    sole_issuer: bool,
}

#[derive(Clone, Default)]
pub struct Claims {
    by_key: BTreeMap<Key, Claim>,
    /// The subjects' keys that the exported rows of a load name in their columns.
    named: BTreeSet<Key>,
    /// Whether `zonedb sole-issuer` had been run in the exported world.
    has_sole_issuer: bool,
    /// The operator has listed these keys as the accounts', whatever rows they have.
    is_listed: bool,
    /// What `check` was told.
    accounts: Option<Accounts>,
}

impl Claims {
    /// Guests' claims are left out, since a guest's credential names its key.
    pub fn of_world(shards: &[Shard], grid: Grid) -> Self {
        let mut claims = Self::default();
        for (zone, shard) in grid.shards().zip(shards) {
            for (entry, fingerprint) in shard.registry() {
                let ((kind, key), owner) = (ClaimKind::of_entry(entry), Some(Hex(fingerprint)));
                match kind {
                    _ if entry == SOLE_ISSUER => claims.has_sole_issuer = true,
                    _ if entry == reservation_of(entry) => {}
                    // Only a home has claims. The others have copies.
                    _ if grid.home(key) != zone => {}
                    ClaimKind::Account => claims.by_key.entry(key).or_default().account = owner,
                    ClaimKind::Heir => claims.by_key.entry(key).or_default().heir = owner,
                    ClaimKind::Subject if HASHED_KEYS.contains(&key.0) => {
                        claims.by_key.entry(key).or_default().subject = owner
                    }
                    ClaimKind::Subject => {}
                }
            }
        }
        claims
    }

    /// The claims of the subjects in a text, which has one on each line, to their first keys.
    pub fn of_subjects(text: impl BufRead, issuer: Option<&str>) -> Result<Self> {
        let mut claims = Self { is_listed: true, ..Self::default() };
        for (number, subject) in (1..).zip(text.lines()) {
            let subject = subject.with_context(|| format!("line {number}"))?;
            let (key, claimant) = key_of_subject(&subject);
            let account = issuer.map(|issuer| Hex(account_fingerprint(issuer, &subject)));
            let former = issuer.map(|_| Hex(nameless_fingerprint(&subject)));
            let claim =
                Claim { subject: claimant.map(|it| Hex(it.fingerprint)), account, heir: None, former };
            if !subject.is_empty() && claim != Claim::default() {
                claims.add(key, claim).with_context(|| format!("line {number}"))?;
            }
        }
        Ok(claims)
    }

    pub fn count(&self) -> usize {
        self.by_key.len()
    }

    pub fn get(&self, key: Key) -> Option<Claim> {
        self.by_key.get(&key).copied()
    }

    pub fn add(&mut self, key: Key, claim: Claim) -> Result<()> {
        ensure!(
            key.0 < HASHED_KEYS.end && (claim.subject.is_none() || HASHED_KEYS.contains(&key.0)),
            "this claim cannot be to the key {key}: leave `claim` out if you have changed the key"
        );
        let known = self.by_key.entry(key).or_default();
        for (known, new) in [
            (&mut known.subject, claim.subject),
            (&mut known.account, claim.account),
            (&mut known.heir, claim.heir),
            (&mut known.former, claim.former),
        ] {
            ensure!(
                new.is_none_or(|new| *known.get_or_insert(new) == new),
                "two accounts claim the key {key}"
            );
        }
        Ok(())
    }

    pub fn lines(&self) -> impl Iterator<Item = Line> {
        let word = self.has_sole_issuer.then(|| Line { sole_issuer: true, ..Line::default() });
        let line = |(&key, &claim)| Line { key: Some(key), claim: Some(claim), sole_issuer: false };
        self.by_key.iter().map(line).chain(word)
    }

    fn add_line(&mut self, line: Line) -> Result<()> {
        match line {
            Line { key: Some(key), claim: Some(claim), sole_issuer: false } => self.add(key, claim)?,
            Line { key: None, claim: None, sole_issuer: true } => self.has_sole_issuer = true,
            _ => bail!("a line needs a `key` and a `claim`, or else only `sole_issuer`"),
        }
        Ok(())
    }

    /// Notes the keys that an exported row names, for `add_beside`.
    pub fn note_named(&mut self, table: &Table, row: &NewRow, in_timers: &[Key]) {
        let mut note = |key: Key| self.named.extend((key.0 < HASHED_KEYS.end).then_some(key));
        keys_in_fields(&table.columns, &row.cells, &mut note);
        in_timers.iter().copied().for_each(note);
    }

    /// All the claims in a file such as `CLAIMS_FILE`.
    pub fn of_file(path: &Path) -> Result<Self> {
        let mut claims = Self::default();
        let mut add_all = || {
            let bytes = std::fs::read(path)?;
            let mut lines = serde_json::Deserializer::from_slice(&bytes).into_iter::<Line>();
            lines.try_for_each(|line| claims.add_line(line?))
        };
        add_all().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(claims)
    }

    /// Adds those of the claims beside this file that its rows need.
    pub fn add_beside(&mut self, file: &Path) -> Result<()> {
        let path = file.with_file_name(CLAIMS_FILE);
        if !path.try_exists().with_context(|| format!("cannot read {}", path.display()))? {
            return Ok(());
        }
        // Any hashed key may be a second key, and nothing says of which first. A subject's claim keeps no issuer out.
        let has_hashed = self.by_key.keys().chain(&self.named).any(|key| HASHED_KEYS.contains(&key.0));
        let all = Self::of_file(&path)?;
        self.has_sole_issuer = all.has_sole_issuer;
        for (key, claim) in all.by_key {
            if self.named.contains(&key) {
                self.add(key, claim)?;
            } else if has_hashed && claim.subject.is_some() {
                self.add(key, claim.without_accounts())?;
            }
        }
        Ok(())
    }

    /// Fails if another account has one of the keys in this world, or if `accounts` must be given. It changes nothing there.
    pub async fn check(&mut self, operator: &Operator, accounts: Option<Accounts>) -> Result<()> {
        self.accounts = accounts;
        if accounts == Some(Accounts::Drop) {
            self.by_key.values_mut().for_each(|claim| *claim = claim.without_accounts());
            self.by_key.retain(|_, claim| claim.subject.is_some());
        }
        let unknown = self.ask_all(operator, |_, _| RegistryAction::Read).await?;
        ensure!(
            unknown == 0 || accounts.is_some(),
            "these rows have or name the keys of {unknown} accounts that this world does not know. If it has the same \
             issuers as the exported world, give --accounts keep. If it has others, give --accounts drop, and its own \
             users get those keys"
        );
        if unknown > 0 && !self.is_listed {
            self.check_players(operator).await?;
        }
        Ok(())
    }

    /// Fails if an account would get a player's row that this world has under an unclaimed key, as no sign-in could.
    async fn check_players(&self, operator: &Operator) -> Result<()> {
        let (map, read) = (&operator.latest_map().await?, RegistryAction::Read);
        // A moving world's rows are the exported world's, and `sole-issuer` has opened every key.
        if zonedb_script::phase_of(&map.game) == Phase::Moving
            || operator.ask_registry(map, SOLE_ISSUER, ClaimKind::Subject, read).await?.is_some()
        {
            return Ok(());
        }
        let tables = &BTreeSet::from_iter(map.game.schema.players_tables());
        let if_in_use = async |key: Key| {
            if operator.ask_registry(map, key, ClaimKind::Account, read).await?.is_none() {
                for table in tables {
                    if operator.locate(RowId::new(*table, key)).await?.is_some() {
                        return anyhow::Ok(Some(key));
                    }
                }
            }
            Ok(None)
        };
        let keys = self.by_key.iter().filter(|(_, claim)| claim.account.is_some()).map(|(key, _)| *key);
        let found = stream::iter(keys.map(if_in_use)).buffer_unordered(CLAIMS_AT_ONCE);
        let in_use: BTreeSet<_> = found.try_filter_map(async |key| Ok(key)).try_collect().await?;
        let first = Vec::from_iter(in_use.iter().take(KEYS_SHOWN).map(Key::to_string)).join(", ");
        ensure!(
            in_use.is_empty(),
            "the exported world's accounts would get the players that this world has under {} unclaimed keys, such as \
             {first}. Say whose those are first, with `zonedb load --subjects FILE --issuer ISSUER` or `zonedb \
             sole-issuer`, or give --accounts drop",
            in_use.len()
        );
        Ok(())
    }

    /// Gives up the accounts' keys that are only reserved. Returns how many of their keys are then nobody's, and of how many.
    pub async fn release(&self, operator: &Operator) -> Result<(usize, usize)> {
        let map = &operator.map().await?;
        let each = self.by_key.iter().filter_map(|(&key, claim)| Some((key, claim.account?.0, *claim)));
        let each = Vec::from_iter(each);
        let release = async |(key, owner, claim): (Key, Fingerprint, Claim)| {
            if let Some(Hex(heir)) = claim.heir.or(claim.former.and(claim.account)) {
                operator.ask_registry(map, key, ClaimKind::Heir, RegistryAction::Release(heir)).await?;
            }
            let found =
                operator.ask_registry(map, key, ClaimKind::Account, RegistryAction::Release(owner)).await?;
            Ok(usize::from(found.is_none()))
        };
        Ok((sum(each.iter().copied().map(release)).await?, each.len()))
    }

    /// Makes them, after `check`, and may be repeated.
    pub async fn make(&self, operator: &Operator) -> Result<()> {
        let claim = |kind, owner| match kind {
            ClaimKind::Account | ClaimKind::Heir => RegistryAction::Reserve(owner),
            ClaimKind::Subject => RegistryAction::Claim(owner),
        };
        self.ask_all(operator, claim).await.context(ONLY_CLAIMED)?;
        self.pass_on_sole_issuer(operator).await.context(ONLY_CLAIMED)
    }

    /// That word opens every unclaimed key, so only a move carries it. A world in play may have other issuers' players.
    async fn pass_on_sole_issuer(&self, operator: &Operator) -> Result<()> {
        if !self.has_sole_issuer {
            return Ok(());
        }
        let map = &operator.latest_map().await?;
        if self.accounts == Some(Accounts::Keep) && zonedb_script::phase_of(&map.game) == Phase::Moving {
            operator.declare_sole_issuer(map).await?;
        } else if operator
            .ask_registry(map, SOLE_ISSUER, ClaimKind::Subject, RegistryAction::Read)
            .await?
            .is_none()
        {
            eprintln!(
                "`zonedb sole-issuer` had been run in the exported world, and has not been run in this one. A provider's \
                 users who had not signed in there are refused until you say whose their keys are: see its --help."
            );
        }
        Ok(())
    }

    /// Asks each claim's home, and fails if the key is another's. Returns how many of the accounts' keys are nobody's.
    async fn ask_all(
        &self,
        operator: &Operator,
        action: impl Fn(ClaimKind, Fingerprint) -> RegistryAction,
    ) -> Result<usize> {
        let map = &operator.map().await?;
        let each = self.by_key.iter().flat_map(|(&key, claim)| {
            let kinds = [
                (ClaimKind::Subject, claim.subject),
                (ClaimKind::Account, claim.account),
                (ClaimKind::Heir, claim.heir),
            ];
            kinds.into_iter().filter_map(move |(kind, owner)| Some((key, kind, owner?.0, claim.former)))
        });
        let ask = async |(key, kind, owner, former): (Key, ClaimKind, Fingerprint, Option<Hex>)| {
            let mut found = operator.ask_registry(map, key, kind, action(kind, owner)).await?;
            if found.is_some() && found.map(Hex) == former {
                found = operator.ask_registry(map, key, ClaimKind::Heir, action(kind, owner)).await?;
            }
            ensure!(
                found.is_none_or(|found| found == owner),
                "another account has signed in to this world under the key {key}, and would get what is not its own. \
                 Load before players sign in, or leave out the lines with that key. If it is meant to get them, \
                 give --accounts drop"
            );
            Ok(usize::from(kind == ClaimKind::Account && found.is_none()))
        };
        sum(each.map(ask)).await
    }
}

async fn sum(counts: impl Iterator<Item = impl Future<Output = Result<usize>>>) -> Result<usize> {
    let counts = stream::iter(counts).buffer_unordered(CLAIMS_AT_ONCE);
    counts.try_fold(0, async |sum, count| Ok(sum + count)).await
}
