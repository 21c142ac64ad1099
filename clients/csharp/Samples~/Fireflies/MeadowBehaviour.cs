using System.Collections.Generic;
using UnityEngine;
using ZoneDb;

namespace Fireflies
{
    /// <summary>
    /// Run `zonedb dev` in games/fireflies, put this on an object in an empty scene, and press Play.
    /// Each player is a sphere, and yours flies in a circle.
    /// </summary>
    public sealed class MeadowBehaviour : MonoBehaviour
    {
        const float SecondsBetweenMoves = 0.1f;
        /// <summary>This point of the world, in metres, is drawn at the scene's origin.</summary>
        const float Centre = 64;

        [SerializeField] string[] servers = { "ws://127.0.0.1:7420" };

        readonly Dictionary<long, GameObject> spheres = new Dictionary<long, GameObject>();
        Meadow meadow;
        float nextMove;

        void Start()
        {
            meadow = new Meadow(new Options { Servers = servers, OnError = Debug.LogException });
            meadow.Shown += Show;
            meadow.Hidden += Hide;
        }

        void Update()
        {
            meadow.Update();
            if (Time.time < nextMove) return;
            nextMove = Time.time + SecondsBetweenMoves;
            meadow.FlyTo(new Point(Centre + 4 * Mathf.Cos(Time.time), Centre + 4 * Mathf.Sin(Time.time)));
        }

        void OnDestroy() => meadow?.Dispose();

        void Show(long key, Point at, long hue)
        {
            if (!spheres.TryGetValue(key, out GameObject sphere))
            {
                spheres[key] = sphere = GameObject.CreatePrimitive(PrimitiveType.Sphere);
                sphere.GetComponent<Renderer>().material.color = Color.HSVToRGB(hue / 360f, 0.8f, 1);
            }
            sphere.transform.position = new Vector3((float)at.X - Centre, (float)at.Y - Centre, 0);
        }

        void Hide(long key)
        {
            if (spheres.Remove(key, out GameObject sphere)) Destroy(sphere);
        }
    }
}
