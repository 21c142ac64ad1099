using System;

namespace ZoneDb
{
    /// <summary>Opens WebSockets. The client polls them from the game's thread, so an implementation needs no threads or callbacks.</summary>
    public interface ITransport
    {
        /// <summary>Begins to connect, and returns without waiting. The subprotocols to offer are separated by commas, the preferred one first.</summary>
        ISocket Open(string url, string subprotocols);
    }

    /// <summary>A socket goes through these states in order, though it may never be open.</summary>
    public enum SocketState { Opening, Open, Closed }

    /// <summary>One WebSocket. No member may block, or throw because the network failed. Disposing of it closes it.</summary>
    public interface ISocket : IDisposable
    {
        /// <summary>Messages that came before the socket closed can still be received afterwards.</summary>
        SocketState State { get; }

        /// <summary>Why the socket closed, if that is known.</summary>
        Exception Error { get; }

        /// <summary>Queues one binary message. The client does not change the array afterwards.</summary>
        void Send(byte[] message);

        /// <summary>
        /// Takes the next whole message, whose memory must stay valid until the next call. The client calls this until it
        /// returns false, so it should leave messages that arrive meanwhile for the next round of calls.
        /// </summary>
        bool TryReceive(out ArraySegment<byte> message);
    }
}
