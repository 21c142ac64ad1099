//! The part of `ctx` that concerns who the caller is: its roles and claims, and kicking it.

use super::{Args, ROW_BYTES_PER_STEP, ROW_STEPS, Run, text};
use crate::js::JsResult;
use crate::raw::Owned;
use zonedb_model::access::Claims;
use zonedb_model::logic::Entry;

pub(super) const KICK_USAGE: &str =
    "ctx.kick takes only a reason. It kicks the player whose row the run is addressed to: use .addressedTo()";

impl Run<'_> {
    /// This run, if it may change anything.
    pub(super) fn for_writing(&self) -> JsResult<&Self> {
        match self.entry {
            Entry::Admit => {
                self.convert.fail("`onAdmit` runs at every resume, and may only read: write in `onConnect`")
            }
            _ => Ok(self),
        }
    }

    /// A message or a timer may run long after its caller's JWT has expired, so it has no claims.
    fn read_claims<T>(&self, read: impl FnOnce(&Claims) -> T) -> JsResult<T> {
        if !matches!(self.entry, Entry::Call(_) | Entry::Admit | Entry::Connect) {
            return self.convert.fail(
                "roles and claims are known only in calls, `onAdmit` and `onConnect`: pass on what you need as an argument",
            );
        }
        Ok(read(self.host().claims()))
    }

    fn parse(&self, json: String) -> JsResult<Owned> {
        self.pay(ROW_STEPS + (json.len() / ROW_BYTES_PER_STEP) as i64)?;
        self.convert.cx.json_parse(json).map(Owned::from)
    }

    fn name(&self, args: &Args, example: &str) -> JsResult<String> {
        match args.at(0) {
            name if name.is_string() => Ok(text(self, &name)),
            _ => self.convert.fail(&format!("expected a name, as in {example}")),
        }
    }
}

pub(super) fn roles(run: &Run, _: &Args) -> JsResult<Owned> {
    run.parse(run.read_claims(|claims| serde_json::json!(claims.roles).to_string())?)
}

pub(super) fn has_role(run: &Run, args: &Args) -> JsResult<Owned> {
    let role = run.name(args, "ctx.hasRole(\"gm\")")?;
    Ok(run.convert.raw.bool(run.read_claims(|claims| claims.has_role(&role))?))
}

pub(super) fn claim(run: &Run, args: &Args) -> JsResult<Owned> {
    let name = run.name(args, "ctx.claim(\"name\")")?;
    if !run.game.claims.contains(&name) {
        return run.convert.fail(
            "the game does not declare this claim: list it, as in `export const used = claims(\"name\")`",
        );
    }
    let value =
        |claims: &Claims| claims.values.iter().find(|(own, _)| *own == name).map(|(_, json)| json.clone());
    run.read_claims(value)?.map_or_else(|| run.done(Ok(())), |json| run.parse(json))
}

pub(super) fn kick(run: &Run, args: &Args) -> JsResult<Owned> {
    if !args.at(0).is_string() {
        return run.convert.fail(KICK_USAGE);
    }
    run.pay(ROW_STEPS)?;
    let reason = text(run, &args.at(0));
    let kicked = run.host().kick(&reason);
    run.done(kicked)
}
