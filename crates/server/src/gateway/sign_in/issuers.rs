//! Which issuers each signing key speaks for, and so whose account a token is.
//!
//! A key speaks for the issuers that the operator has listed for it. A provider without a list of its own is believed only as
//! far as its address bears it out. The gateway's own keys have one issuer without a name, unless the operator names it.

use super::key_set::KeySet;
use super::keys::{KeyId, Keys};
use super::provided_keys::{ProvidedKey, TENANT};
use super::providers::Provider;
use super::rules::{Rules, issuer_among, with_tenant};
use super::subjects::{account_fingerprint, nameless_fingerprint, plain_issuer};
use super::{Args, unauthorized};
use anyhow::{Result, ensure};
use serde_json::{Map, Value};
use zonedb_format::registry::{Account, Title};
use zonedb_gateway::OPERATOR_CLAIM;
use zonedb_protocol::Error;

/// Entra's tokens of version 1 have this issuer, followed by their tenant. Its keys are marked with the issuers of version 2.
const ENTRA_VERSION_1: &str = "sts.windows.net/";

/// Everybody who may sign for a player.
pub struct Signers {
    /// The rules for tokens that the gateway's own keys verify.
    pub own: Rules,
    pub providers: Vec<Provider>,
    /// Each issuer that has the same users as another, with that other.
    aliases: Vec<(String, String)>,
    /// `--jwt-own-issuer`.
    own_issuer: Option<String>,
    /// Whether the `jwt-secret` may be only for operators and bots, since guests are on and nobody else signs.
    is_secret_a_tool: bool,
}

/// Who a verified token's subject is.
pub struct Voucher {
    pub account: Option<Account>,
    /// Whether the issuer is a tenant that the operator has not named. Anybody can make one, and grant its users any role.
    pub is_unnamed_tenant: bool,
}

impl Signers {
    pub fn new(args: &Args) -> Result<Self> {
        let aliases = args.jwt_issuer_alias.clone();
        for (alias, issuer) in &aliases {
            let named =
                |name: &str| aliases.iter().filter(|(it, _)| plain_issuer(it) == plain_issuer(name)).count();
            ensure!(
                (named(alias), named(issuer)) == (1, 0),
                "--jwt-issuer-alias {alias}={issuer} is ambiguous: give each alias once, for an issuer that is no alias"
            );
        }
        let (own, own_issuer) = (Rules::of_flags(args), args.jwt_own_issuer.clone());
        let providers = Provider::all(args)?;
        let takes_guests = args.guests.as_deref().map_or(own.audiences.is_empty(), |guests| guests == "on");
        let is_secret_a_tool = takes_guests && providers.is_empty() && own_issuer.is_none();
        Ok(Self { own, providers, aliases, own_issuer, is_secret_a_tool })
    }

    /// For a token that the gateway's `jwt-secret` has verified, or else its `jwt-public-key`.
    pub fn vouch_by_own_key(
        &self,
        claims: &Map<String, Value>,
        subject: &str,
        is_secret: bool,
    ) -> Result<Voucher, Error> {
        let listed = self.own.check(claims)?;
        // An operator who acts as a player is no issuer's user, and so claims no key for one.
        if is_secret && claims.get(OPERATOR_CLAIM) == Some(&Value::Bool(true)) {
            return Ok(Voucher { account: None, is_unnamed_tenant: false });
        }
        let Some(issuer) = listed else {
            // A provider may sign with a shared secret as well as with its keys, as Supabase does.
            let stated = claims.get("iss").and_then(Value::as_str);
            let provided =
                stated.filter(|it| is_secret && self.providers.iter().any(|one| one.is_sure_of(it, claims)));
            let account = match provided {
                Some(issuer) => Some(self.account(issuer, subject, Title::Any)),
                // Whoever has the secret can be any player anyway, and a claim would make each bot wait for a zone.
                None if is_secret && self.is_secret_a_tool => None,
                None => Some(self.own_account(subject)),
            };
            return Ok(Voucher { account, is_unnamed_tenant: false });
        };
        let is_one_of_several = self.lists_several();
        let has_it = |provider: &Provider| provider.has_flags && provider.presents(&issuer, claims);
        if !is_secret && is_one_of_several && !self.is_own(&issuer) && self.providers.iter().any(has_it) {
            return Err(unauthorized(format!(
                "the JWT's issuer {issuer} is that of a --jwt-key-set, for whose users --jwt-public-key does not speak: if \
                 it should, make it a `jwt-provider` with that `issuer`"
            )));
        }
        let account =
            self.account(&issuer, subject, if is_one_of_several { Title::Unused } else { Title::Unawaited });
        Ok(Voucher { account: Some(account), is_unnamed_tenant: self.own.is_unnamed_tenant(&issuer, None) })
    }

    /// For a token that this key of this provider has verified. `keys` are the gateway's own.
    pub fn vouch_by_provider(
        &self,
        (provider, key): (&Provider, &ProvidedKey),
        claims: &Map<String, Value>,
        subject: &str,
        keys: &Keys,
    ) -> Result<Voucher, Error> {
        let listed = provider.rules.check(claims)?;
        key.only_for.iter().try_for_each(|mark| check_mark(mark, claims))?;
        let (shares_list, has_rivals) = (self.shares_list(provider, keys), self.has_rivals(keys));
        let issuer = match (listed, &key.issuer, claims.get("iss").and_then(Value::as_str)) {
            (Some(listed), ..) if !shares_list => listed,
            (listed, Some(named), _) => {
                let is_named = |it: &String| self.is_same(it, &with_tenant(named, claims));
                let issuer = listed
                    .filter(is_named)
                    .map_or_else(|| issuer_among(std::slice::from_ref(named), claims), Ok)?;
                if has_rivals && !self.bears_out((provider, key.id), &issuer, claims) {
                    return Err(unauthorized(format!(
                        "a discovery document names the issuer {issuer}, but is not at that issuer's address, and so \
                         could speak for another's users: if it is right, make it a `jwt-provider` with that `issuer`"
                    )));
                }
                issuer
            }
            // A provider's tokens have an issuer, so these keys are the operator's own.
            (None, None, None) if self.providers.len() == 1 => {
                return Ok(Voucher { account: Some(self.own_account(subject)), is_unnamed_tenant: false });
            }
            (_, None, Some(stated)) if !has_rivals || provider.is_at(stated, claims) => stated.into(),
            (_, None, _) => {
                return Err(unauthorized(
                    "one of this gateway's key sets names no issuer, and so could speak for another provider's users: give \
                     the URL of its discovery document, or make it a `jwt-provider` with an `issuer`",
                ));
            }
        };
        let named = key.issuer.as_deref().or(key.only_for.as_deref());
        Ok(Voucher {
            account: Some(self.account(&issuer, subject, Title::Unused)),
            is_unnamed_tenant: provider.rules.is_unnamed_tenant(&issuer, named),
        })
    }

    /// Whether all of a provider's tokens are refused, since its document is not believed for the issuer that it names.
    pub fn disbelieves(&self, provider: &Provider, keys: &Keys) -> bool {
        let named = provider.key_set().and_then(KeySet::issuer).filter(|named| !named.contains(TENANT));
        let is_unlisted = provider.rules.issuers.is_empty() || self.shares_list(provider, keys);
        named.filter(|_| is_unlisted && self.has_rivals(keys)).is_some_and(|issuer| {
            !provider.listed().1.into_iter().any(|key| self.bears_out((provider, key), &issuer, &Map::new()))
        })
    }

    /// Whether other signers have a provider's list of issuers too.
    fn shares_list(&self, provider: &Provider, keys: &Keys) -> bool {
        provider.shares_issuers || provider.has_flags && has_own_keys(keys) && self.lists_several()
    }

    /// Whether there is another signer, for whose users a provider could try to speak.
    fn has_rivals(&self, keys: &Keys) -> bool {
        self.providers.len() > 1
            || has_own_keys(keys) && (self.own_issuer.is_some() || !self.own.issuers.is_empty())
    }

    /// Whether a provider's address bears out the issuer that its document names, and no other signer's word is as good.
    fn bears_out(
        &self,
        (provider, key): (&Provider, KeyId),
        issuer: &str,
        claims: &Map<String, Value>,
    ) -> bool {
        let disputes = |other: &Provider| {
            other.is_sure_of(issuer, claims)
                || other.presents(issuer, claims) && !other.listed().1.contains(&key)
        };
        let is_listed_for_own_keys =
            !self.providers.iter().any(|it| it.has_flags) && self.own.lists(issuer, claims);
        provider.is_at(issuer, claims)
            || provider.is_on_host_of(issuer)
                && !self.is_own(issuer)
                && !is_listed_for_own_keys
                && !self.providers.iter().any(|other| !std::ptr::eq(other, provider) && disputes(other))
    }

    /// Whether `--jwt-issuer` stands for more than one issuer.
    fn lists_several(&self) -> bool {
        let issuers = &self.own.issuers;
        issuers.iter().any(|issuer| issuer.contains(TENANT) || !self.is_same(issuer, &issuers[0]))
    }

    fn account(&self, issuer: &str, subject: &str, title: Title) -> Account {
        Account {
            fingerprint: account_fingerprint(self.unaliased(issuer), subject),
            former: Some(nameless_fingerprint(subject)),
            title: if self.is_own(issuer) { Title::Any } else { title },
        }
    }

    /// The account of a token that has no issuer but the operator.
    fn own_account(&self, subject: &str) -> Account {
        match &self.own_issuer {
            Some(issuer) => self.account(issuer, subject, Title::Any),
            None => Account { fingerprint: nameless_fingerprint(subject), former: None, title: Title::Any },
        }
    }

    fn is_own(&self, issuer: &str) -> bool {
        self.own_issuer.as_ref().is_some_and(|own| self.is_same(own, issuer))
    }

    fn is_same(&self, one: &str, other: &str) -> bool {
        self.unaliased(one) == self.unaliased(other)
    }

    /// The name under which the registry knows an issuer's accounts.
    fn unaliased<'a>(&'a self, issuer: &'a str) -> &'a str {
        let alias = self.aliases.iter().find(|(alias, _)| plain_issuer(alias) == plain_issuer(issuer));
        plain_issuer(alias.map_or(issuer, |(_, issuer)| issuer))
    }
}

fn has_own_keys(keys: &Keys) -> bool {
    !keys.jwt_secrets.is_empty() || !keys.jwt_public_keys.is_empty()
}

/// A key that its provider has marked for one issuer signs for no other, whatever the operator lists.
fn check_mark(mark: &str, claims: &Map<String, Value>) -> Result<(), Error> {
    let named = claims.get("iss").unwrap_or(&Value::Null);
    let (issuer, mark) = (plain_issuer(named.as_str().unwrap_or_default()), with_tenant(mark, claims));
    let is_its_tenant = |tenant: &str| plain_issuer(&mark).split('/').nth(1) == Some(tenant);
    match issuer == plain_issuer(&mark) || issuer.strip_prefix(ENTRA_VERSION_1).is_some_and(is_its_tenant) {
        true => Ok(()),
        false => Err(unauthorized(format!(
            "the JWT is from another issuer: its `iss` is {named}, and its key signs only for {mark}"
        ))),
    }
}
