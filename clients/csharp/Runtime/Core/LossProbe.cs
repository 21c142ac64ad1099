using System;

namespace ZoneDb
{
    /// <summary>
    /// Decides when to send a ping after a call whose answer is late.
    /// TCP sends a lost packet again as soon as a later one is acknowledged, but waits for its timeout if there is none.
    /// A ping is that later packet. It helps only a link that loses packets, and would add to a slow server's work. So a
    /// connection pings only after one slow answer between prompt ones, and stops once the server seems to be the cause:
    /// at two slow answers in a row, or at one that a ping has not helped.
    /// Its times are whole milliseconds, so that clients in all languages compute the same.
    /// </summary>
    internal sealed class LossProbe
    {
        /// <summary>TCP's timeout exceeds the round trip by at least this. An answer is slow if it exceeds the quickest by as much.</summary>
        const double TcpTimeout = 200;
        /// <summary>An answer is late once it has taken this much longer than prompt ones do.</summary>
        const double Margin = 20;
        /// <summary>How many pings one sign of loss allows.</summary>
        const int Pings = 16;
        /// <summary>A server counts as slow until this many answers in a row have not been.</summary>
        const int Recovery = 32;

        double quickest = double.PositiveInfinity;
        /// <summary>The longest time that a prompt answer has taken lately.</summary>
        double usual;
        int pingsLeft;
        int recoveryLeft;
        /// <summary>The last answer was prompt, and needed no ping.</summary>
        bool isPrompt;
        bool hasPinged;

        public void OnAnswer(double time)
        {
            double took = Math.Floor(time);
            quickest = Math.Min(quickest, took);
            bool isSlow = took >= quickest + TcpTimeout;
            bool isLoss = isPrompt && !hasPinged && recoveryLeft == 0;
            if (isSlow) pingsLeft = isLoss ? Pings : 0;
            recoveryLeft = isSlow && !isLoss ? Recovery : Math.Max(0, recoveryLeft - 1);
            isPrompt = !hasPinged && !isSlow;
            hasPinged = false;
            if (isPrompt) usual = Math.Max(took, Math.Floor((15 * usual + took) / 16));
        }

        /// <summary>Returns whether to send a ping now, for a call that has waited this long.</summary>
        public bool TakePing(double waited)
        {
            double wait = usual + Margin;
            if (pingsLeft == 0 || !isPrompt || hasPinged || wait >= quickest + TcpTimeout || waited < wait) return false;
            hasPinged = true;
            pingsLeft--;
            return true;
        }
    }
}
