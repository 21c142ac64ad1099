namespace UnityEngine
{
    /// <summary>The part of Unity that the client uses, so that it can be compiled without Unity.</summary>
    public static class PlayerPrefs
    {
        public static string GetString(string key) => throw new System.NotSupportedException();
        public static void SetString(string key, string value) => throw new System.NotSupportedException();
        public static void Save() => throw new System.NotSupportedException();
    }
}
