//! `zonedb sole-issuer`: lets issuers' users have the keys for which no issuer is on record.

use anyhow::{Context, Result};
use zonedb_format::command::Command;
use zonedb_operator::Operator;
use zonedb_server::access::Access;

#[derive(clap::Args)]
#[command(after_help = "\
Releases before 0.4 did not record whose user has which key, so such a world refuses an issuer's user whose key is unclaimed.
So does a world that has loaded its export, and one of release 0.4 whose record of commands no longer shows how it began.
Any world refuses a provider's user whose key is unclaimed and has a player's row, as after a load of your own files.
After this command, that key goes to the first user who signs in under it. If a second issuer has had users here, or ever will,
list each issuer's subjects with `zonedb load --subjects FILE --issuer ISS` instead, or a stranger can get a player's character.")]
pub struct Args {
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = super::reach(&args.access).await?;
    let declared = operator.declare_sole_issuer(&*operator.latest_map().await?).await;
    declared.context("not every zone has the word on issuers: run this again")?;
    open_keys(&operator, "there has been one issuer").await?;
    println!("Each unclaimed key now goes to the first user who signs in under it.");
    Ok(())
}

/// Ends the world's wait for a word on its issuers.
pub async fn open_keys(operator: &Operator, details: &str) -> Result<()> {
    operator
        .record(Command::ISSUERS, details)
        .await
        .context("cannot record the word on issuers: run this again")
}

/// Begins that wait, for the rows of a world that had it, unless the word has been given here.
pub async fn close_keys(operator: &Operator) -> Result<()> {
    if !operator.commands().await?.iter().any(|command| command.name == Command::ISSUERS) {
        operator.record(Command::ISSUERS_AWAITED, "for the keys of an exported world").await?;
        eprintln!(
            "These rows may be from before release 0.4, so no issuer's user gets an unclaimed key until you have said whose \
             they are: see `zonedb sole-issuer --help`."
        );
    }
    Ok(())
}
