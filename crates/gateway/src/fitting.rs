//! Whether a call fits a game. The gateway asks that when the call comes, and again after each publish.

use zonedb_model::Cells;
use zonedb_model::access::Claims;
use zonedb_model::schema::{self, Schema};
use zonedb_protocol::{CallName, Error, ErrorCode};

/// Checks that the game has a call, and takes these arguments from a caller with these claims.
#[inline]
pub fn fit_call<'a>(
    game: &'a Schema,
    claims: &Claims,
    name: &CallName,
    args: &Cells,
) -> Result<&'a schema::CallDef, Error> {
    let unknown = || Error::new(ErrorCode::UnknownName, format!("the game has no call `{:.64}`", name));
    let CallName::Runnable(name) = name else { return Err(unknown()) };
    let declared = game.call_named(name).ok_or_else(unknown)?;
    let allowed = game.access().check_call(name, claims);
    allowed.map_err(|why| Error::new(ErrorCode::Unauthorized, why))?;
    schema::check(&declared.params, args).map_err(|why| Error::new(ErrorCode::BadArguments, why))?;
    Ok(declared)
}
